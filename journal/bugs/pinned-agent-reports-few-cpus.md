# A busy agent reported too few CPUs

**Found by** one failure of `PlacementByLoadTest` on a busy host: `rebalance` moved four of six equally hot buckets between two equal shards.

**Cause.** `Runtime.availableProcessors` follows the calling thread's affinity. Once a loop is pinned, the other threads may use only the CPUs that no loop of the host has claimed,
and a shard's capacity took that figure at its activation. The plan's buckets imply a capacity ratio of 1.9 to 2.3. The probe's timing cannot give that, since it ignores ratios below 2.5.
The logs do not record the figure, so this is an inference.

**Fix.** The count is read once, before any loop is pinned. The pacer and the TLS handshake pool use it too.

**Test.** `CapacityProbeTest` creates the probe on a thread with one CPU. Without the fix, it reports 1 instead of the host's count.
