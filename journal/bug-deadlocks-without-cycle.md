# Deadlocks that one PostgreSQL does not have (K25)

**Found by** the manual, and confirmed by a model tester. Case: `concurrency/known_k25_deadlocks_without_cycle_in_postgres` and
`application/alter_column_type_deadlocks_with_claims`.

**Symptom.** TRUNCATE, DROP TABLE and CREATE INDEX deadlock with a transaction that has used the table on one shard and then needs another. ALTER COLUMN TYPE
deadlocks with inserts of a global unique key. So does a transaction that inserts its first key twice, with a waiting rival.

**Cause.** DDL holds its lock on some shards while it waits on another. An INSERT locks the claim table before its table, and ALTER does the opposite. The rival
holds the early claim.

**Fix.** None yet. Not attempted. DDL could take its locks with a short timeout on all shards, and after a failure release them and wait on one shard alone.

**Test.** `InterleavingTest.schemaChangeWaitsForAnOpenTransaction` and `repeatedKeyDoesNotDeadlockWithItsRival`, expected to fail.
