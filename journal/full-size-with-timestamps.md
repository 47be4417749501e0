# The main job at full size, with reads at a timestamp

## Question

The [last table](where-the-time-goes.md) showed machines that mostly waited, for cuts and for the slowest VM. Reads now take no cut. Only 64 shards and 300 proxies on separate machines can show:

1. what the rate is now, and what requests wait for, since the agents count their waits by reason;
2. whether 1 billion orders load, and what they cost the caches and a growth;
3. whether the cluster recovers from a paused, cut-off, slow or lost machine under load.
