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
- Exporting from DEFERRABLE transactions, and importing at REPEATABLE READ. That is exact, but the query without a table would wait for the serializable writers of every shard, and needs a new request field. It was not built.
- Failing with `40001` if the rows have had a commit since. On busy rows no retry would succeed.

**Still open.** The snapshot is late for READ ONLY DEFERRABLE, into which PostgreSQL imports none, and on a shard that already has 16 exporters or no free backend.
`TransactionStateTest.deferrableTransactionTakesItsSnapshotAtQueryWithoutTable` is expected to fail.

**Tests.** `TransactionStateTest.serializableTakesItsSnapshotAtQueryWithoutTable` and `serializableWithImportedSnapshotRejectsWriteSkew`.
