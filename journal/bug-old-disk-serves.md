# An old disk served because its witnesses were late or behind

Known bugs K1 and K2, reproduced by a model tester: `durability/old_disk_with_late_witness`, `durability/old_disk_loses_last_commit`, and the lead on a
shard whose last standby was removed.

**Cause.** The agent waited 3 s for ZooKeeper and 5 s for the other shards, not at all for a shard that once had a standby, and saved its counters once a second.

**Fix.** The waits have no timeout, and apply whenever neither the agent's memory nor an unchanged server start time shows that the disk is the same. `status` lists
them and `node skip-witnesses` ends them. A refused disk reports what it has, or one stale shard would stop all others. For a shard without a standby, `CommitRecorder`
flushes the counter and the last 256 transaction IDs before each reply that carries a counter.

**Rejected.** A write without a flush passes the case, which only kills processes, but not a power loss. Recording before the commit would refuse healthy disks.

**Costs.** A second flush in series for each commit of a shard without a standby. After a power loss, one dead host stops the restarted shards without a standby.

**Impossible.** If the shard's disk and the agent's directory are both replaced by copies, and no proxy, partner shard or ZooKeeper record knows a later commit, the
state equals that of a crash before the commit.

**Limit.** A degraded shard counts as having a standby, so it has neither the flush nor the wait for other shards. The agent does not know the controller's record.

**Tests.** `HostCrashTest`, and the two tests of `ShardRestartTest` that call `crashAgent`.
