# A SERIALIZABLE transaction takes its snapshot late (open)

Known before (K9), and confirmed by a model tester. Case: `concurrency/known_k9_serializable_snapshot_is_late`.

**Symptom.** After `SELECT 1` or `SELECT set_config(…)`, the first read of a table sees the commits in between. The execution is still serializable.

**Cause.** The transaction's shard is unknown until it uses a table.

**Designs considered, none built.**
- Importing the cut of REPEATABLE READ. PostgreSQL imports a snapshot into a serializable transaction only from another one, which has one snapshot. The exporter is READ COMMITTED so that it can serve many.
- Beginning on every shard, and keeping one part. Each such transaction would hold a backend on every shard, so the whole cluster would run at most 39 at once, and could queue in a cycle.
- Failing with `40001` if the shard has had a commit since. On a busy shard no retry would succeed.

**Test.** `TransactionStateTest.serializableTakesItsSnapshotAtQueryWithoutTable`, expected to fail.
