# Reads at a timestamp on many machines

## Question

On one host the clock's interval is under 0.5 ms wide and a message takes 50 µs. Across machines both take milliseconds, and vary. Only separate machines can show:

1. whether reads at a timestamp are then refused or repeated, and fall back to cuts;
2. whether commits wait for their timestamps to pass;
3. whether `benchmarks/run-on-hosts` runs all phases, before a full-size cluster depends on it.

Eight shards are the fewest at which a scatter waits for the slowest of several machines.
