# A change of members failed a running write

**Found by** a model tester, who saw it once during a resize.

**Symptom.** An UPDATE in a transaction got `40001`, "the schema changed", without any DDL.

**Cause.** The agent failed each write that overlapped a change of members and might have written a reference table. The written tables of a partitioned
table, or of one with triggers, are unknown.

**Fix.** The check applies only to statements without buckets. Every reference write begins with one, whose lock excludes joins.

**Test.** `InterruptedMembershipTest.joinFailsNoRunningUpdateOfAPartitionedTable`.

**Still open.** A write of a reference table in a transaction block can get the same retryable `40001`, if it waits for a join after another statement of its
transaction, or if a removal commits between its steps. `referenceWriteInATransactionWaitsForAJoin` is expected to fail. Locking the reference tables in a removal
was rejected: the removal of a lost shard would wait for the prepared transactions that only it can end.
