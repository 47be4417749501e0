# An old disk served because its witnesses were late or behind

Known bugs K1 and K2, reproduced by a model tester: `durability/old_disk_with_late_witness`, `durability/old_disk_loses_last_commit`, and the lead on a
shard whose last standby was removed.

**Cause.** The agent waited 3 s for ZooKeeper and 5 s for the other shards, not at all for a shard that once had a standby, and saved its counters once a second.

**Fix.** The waits have no timeout, and apply whenever neither the agent's memory nor an unchanged server start time shows that the disk is the same. `status` lists
them and `node skip-witnesses` ends them. A refused disk reports what it has, or one stale shard would stop all others. For a shard without a standby, `CommitRecorder`
flushes the counter and the last 256 transaction IDs before each reply that carries a counter.

**Rejected.** A write without a flush passes the case, which only kills processes, but not a power loss. Recording before the commit would refuse healthy disks.

**Costs.** A second flush in series for each commit of a shard without a standby. After a power loss, one dead host stops the restarted shards without a standby.

**Degraded shards.** They first had neither the flush nor the wait. Now every shard has the flush. Flushing only while degraded cannot be exact: the controller
releases a standby while commits wait, and those are acknowledged before the agent can see the new setting. The controller also records that an election had
one candidate, and that primary's restarted agent waits for the other shards. Replicated shards therefore pay the second flush too.

**Third cause.** A later model tester (`old_disk_skips_witness_after_shard_remove`) removed the first shard. An agent that starts without ZooKeeper numbers the shards by
the configuration file, refused its disk under a neighbour's ID, and reported that neighbour as an empty witness. Only the stored routing table now allows that report.

**An idle host.** A second model checked the argument below, and found a part that it does not cover. ZooKeeper was told once a second, so a snapshot of any age passed if the shard had been idle since,
and all processes crashed within a second of its next commit. `MetadataSaves` now holds a reply until ZooKeeper has a mark from the last 2 s. A busy shard never waits. The first commit after 2 s without one
waits for a write in ZooKeeper, for at most 250 ms, and not at all while ZooKeeper is down. What remains is a snapshot from the last 2 s before the commit, or an outage of ZooKeeper.
A model tester found a regression: after a loss of ZooKeeper's data every save failed, and each commit waited 45 ms for the next. A failed save now ends the waits, and the agent creates its record again
(`runningAgentReplacesItsLostCounterRecord`). Waiting for it in every commit would put each agent's commit rate on one log, and stop all writes without a quorum.

**Impossible.** Let a commit write only to its own host before the acknowledgement, let all processes crash, and let that host return from a snapshot taken
before the commit. Every disk in the cluster then equals that of a run in which the commit was never sent, and in that run the shard must serve. No check can tell the two apart.
The only remedy is that each commit waits for a write on another host, and stops while that host is down. That is a synchronous standby, which exists. A counter-only
variant on a neighbour's agent has the same round trip and flush, ties each shard's availability to a second host, and could only refuse the disk. It was not built.
A flag in ZooKeeper that a clean stop clears needs no write for each commit, but a plain power loss leaves it set too, so every crash would need `accept-data-loss`. No variant brings the commit back: the snapshot has replaced its only copy.

**Tests.** `HostCrashTest` (`refusesSnapshotOfAWholeHostThatWasIdle` for the idle host), the two tests of `ShardRestartTest` that call `crashAgent`, `NodeIdentityTest.refusesOldDiskOfADegradedShardAfterACrashOfAllProcesses` and
`WitnessAfterRemovalTest`. `HostCrashTest.refusesSnapshotOfAWholeHost` shows the impossible case.
