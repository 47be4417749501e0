# DDL on one shard missed the rows after its transaction's snapshot

**Found by** a model fixer, from a contradiction between two documents about DDL under REPEATABLE READ.

**Symptom.** In a cluster of one shard, a REPEATABLE READ or SERIALIZABLE transaction could add a global unique key although it did not see a newly committed
row, which then had no claim. The backfill of a global index and the check that a table is empty read the same snapshot.

**Cause.** Such DDL was refused only for several shards. PostgreSQL's own validation uses the newest snapshot, but these steps are ordinary queries.

**Fix.** `SnapshotRules` refuses these steps with `0A000` unless the table has no page. Other DDL still works.

**Test.** `OneShardDdlTest.refusesOnlyTheChangesThatWouldMissRowsAfterTheSnapshot`.

**Attempts and costs.** SQL cannot read a newer snapshot inside the transaction, and another connection would wait for its table lock.
