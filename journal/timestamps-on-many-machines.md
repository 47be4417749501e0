# Reads at a timestamp on many machines

## Question

On one host the clock's interval is under 0.5 ms wide and a message takes 50 µs. Across machines both take milliseconds, and vary. Only separate machines can show:

1. whether reads at a timestamp are then refused or repeated, and fall back to cuts;
2. whether commits wait for their timestamps to pass;
3. whether `benchmarks/run-on-hosts` runs all phases, before a full-size cluster depends on it.

Eight shards are the fewest at which a scatter waits for the slowest of several machines.

## Result

Commit 4b04982a, with 8 database VMs of 4 cores, one more to add, and 4 proxy VMs of 6 cores with four proxies and a generator each. 20 million orders, 900 connections. **Each figure is one run.** No run had an error or a wrong answer.

The VMs were in a worse state than in any earlier series: the slowest database VM lost 38 to 74% of its CPU time to other tenants, and proxy VMs up to 59%. The rates therefore follow that VM, and show no gain or loss of the code.

| Run, in this order | ops/s | CPU µs per operation | Slowest database VM's lost time | Echo p50 / p99, ms |
|---|--:|--:|--:|---|
| Closed loop, cold, seconds 20 to 40 | 21,927 | 902 | 60% | 7.7 / 64 |
| 30,000 ops/s offered, with aggregates | 9,171 | 1,438 | 74% | 2.8 / 75 |
| 22,500 offered, with `shard add` and DDL | 14,267 | 1,042 | 72% | 4.1 / 75 |
| Closed loop, warm, 9 shards | 21,566 | 854 | 62% | 7.4 / 71 |
| Closed loop of c59aa665, seconds 30 to 60 | 35,314 | 611 | 46% | 7.9 / 48 |
| Closed loop after a restart, 9 shards, seconds 30 to 60 | 46,393 | 582 | 38% | 5.2 / 27 |

1. **Reads kept their timestamps.** Over the first three runs, one shard served 465 calls from its current state and 84 from a constructed snapshot, repeated 40 with a snapshot, and refused 1.
   Four of the 16 proxies were sampled, and had taken 3 cuts in all. The statements that took them are unknown.
2. **Few replies waited.** The clock was 1.8 ms wide in that agent, and 2.5 to 4.2 ms in the proxies. Each sampled proxy delayed 1,200 to 4,800 replies, by 1 ms on average. The agent delayed none.
3. **The script works** for the start, the load, the closed loop, the peak and the growth. With 6 s of lead time, one generator missed its start, so the default is now 20 s. The fault phase has not run.

The largest wait in that agent was for the page cache: 681 s in all, against 263 s for PostgreSQL. A write still waits for the caching agent's acknowledgement until it revokes the lease, which on these VMs was 10 ms on average.

Four generators loaded the 20 million rows in 21 s, and in 31 s into c59aa665. Growing to 9 shards took 124 s, beside the overload.
