# A change of members failed a running write

**Found by** a model tester, who saw it once during a resize.

**Symptom.** An UPDATE in a transaction got `40001`, "the schema changed", without any DDL.

**Cause.** The agent failed each write that overlapped a change of members and might have written a reference table. The written tables of a partitioned
table, or of one with triggers, are unknown.

A load test then showed a second form: a removal committed between the steps of a reference write, whose copies were then refused as stale.

**Fix.** The check applies only to joins, and to statements without buckets. Every reference write begins with one, whose lock excludes joins. After a removal,
`ReferenceCopies.executeOnCopies` continues on the remaining members.

**Test.** `InterruptedMembershipTest.joinFailsNoRunningUpdateOfAPartitionedTable` and `referenceWriteInATransactionOutlastsARemoval`.

**Attempts and costs.** Locking the reference tables in a removal was rejected: the removal of a lost shard would wait for the prepared transactions that only it can end.

**A lock that waits for a join.** A reference write whose lock waited for a join got the same `40001`, if its transaction had already used the first member: the agent
aborted the transaction. It now answers "not executed" for a stale LOCK TABLE if only the members have changed, and the proxy repeats the statement. The test is
`referenceWriteInATransactionWaitsForAJoin`. Its first version passed without the fix, because the statement had no cached plan and waited in its description, which is repeated.
