# A change of members failed a running write

**Found by** a model tester, who saw it once during a resize.

**Symptom.** An UPDATE in a transaction got `40001`, "the schema changed", without any DDL.

**Cause.** The agent failed each write that overlapped a change of members and might have written a reference table. The written tables of a partitioned
table, or of one with triggers, are unknown.

**Fix.** The check applies only to statements without buckets. Every reference write begins with one, whose lock excludes joins.

**Test.** `InterruptedMembershipTest.joinFailsNoRunningUpdateOfAPartitionedTable`.
