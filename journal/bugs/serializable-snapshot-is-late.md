# A SERIALIZABLE transaction took its snapshot late

Known before (K9), and confirmed by a model tester. Case: `concurrency/known_k9_serializable_snapshot_is_late`.

**Symptom.** After `SELECT 1` or `SELECT set_config(…)`, the first read of a table saw the commits in between. The execution was still serializable.

**Cause.** The transaction's shard is unknown until it uses a table.

**Fix.** At such a query, every shard exports a snapshot from a SERIALIZABLE transaction of its own. The client's transaction imports one, and all exporters then end.
No commit is held. An agent of 593509b0 does not confirm the export, so it is never asked to import one, which it would do at REPEATABLE READ.

**Cost.** One round trip to all shards for such a transaction, and a backend on each until it uses a table. A restart of the shard or a move of its bucket in between gives `40001`.

**Rejected.**
- Importing the cut of REPEATABLE READ. PostgreSQL imports a snapshot into a serializable transaction only from another one, which has one snapshot.
- Waiting for a backend on every shard. Such transactions could queue in a cycle.
- Importing the snapshot into a READ ONLY transaction without DEFERRABLE. It could then get `40001`, which its client has asked to avoid.
- Failing with `40001` after any commit on the rows, instead of an export. On busy rows no retry would succeed.

**DEFERRABLE.** PostgreSQL imports no snapshot into such a transaction. Its exporters are DEFERRABLE instead, and the import runs at REPEATABLE READ, which is what PostgreSQL does with a safe snapshot.
The query without a table waits for up to 1 s for the serializable writers of every shard. A shard that still has one takes its own safe snapshot later, as PostgreSQL may after such a wait.

**No exporter.** Requests beyond a shard's 16 exporters wait for up to 250 ms for the next one, which they all share. With that, 24 active clients all got an export.

**Failed attempt.** Without an export, each reply had the age of the last commit on its tables and buckets, and the proxy gave `40001` unless that preceded the first query. A model tester saw it fail 3% of the
read-only transactions of 24 clients (`serializable_false_conflicts`). With the shared exports that fell to none, but 90 clients exhausted the backends for readers, and a third of their transactions failed, DEFERRABLE ones too.
PostgreSQL fails none of them, so the check was removed.

**Still open.** The snapshot is late on a shard that has no free backend, or whose exporters all stay busy for 250 ms. The transaction is still serializable.
`TransactionStateTest.serializableBesideIdleExportersTakesItsSnapshotAtItsFirstQuery` is expected to fail.

**Tests.** `TransactionStateTest.serializableTakesItsSnapshotAtQueryWithoutTable` and the other methods there that start with `serializable` or `deferrable`.
