# A schema change discards the savepoints of a waiting transaction (open)

**Found by** a model tester, once, beside `CREATE INDEX CONCURRENTLY … WITH (global = true)`.

**Symptom.** A transaction has a savepoint, and its statement with a cached plan waits for the lock of a schema change. The statement gets `40001`.
`ROLLBACK TO` then gets `40001` too, and says that the shard became unavailable. Nothing of the transaction commits.
It repeats with a global index, a global unique key, RENAME COLUMN, and ADD COLUMN with a default.

**Cause.** The statement has run with an outdated plan. Unless it was the first on that shard, the agent's `Transaction.runStatement` can undo it only by aborting the shard's part.

**Not tried.** The agent could leave the undoing to the proxy's rollback to the savepoint. It would then have to fail the backend's subtransaction, and escrow reservations that have no backend.
A mistake there would commit a write of an outdated plan, whereas `40001` already asks for a retry of the whole transaction.

**Tests**, expected to fail. `SavepointBesideDdlTest`. `WaitingWriteTest.referenceInsertAfterAWriteSucceedsAfterASchemaChange` and `shardedInsertAfterAWriteSucceedsAfterASchemaChange`
show the `40001` of the statement itself, which needs no savepoint.

## Other leads of these testers

| Lead | Result |
|---|---|
| `SettingResolver` caches `default_text_search_config` without regard to `search_path` | Does not repeat. CREATE TEXT SEARCH CONFIGURATION is refused, so the configurations are those of `pg_catalog`. One from a third-party extension was not tried |
| A WITH HOLD cursor returns `(1)` after ADD ATTRIBUTE, where PostgreSQL returns `(1,)` | Repeats, and is left: it is the value as of the cursor's commit |
| `COPY partitioned_table TO` succeeds, where PostgreSQL 15 refuses | Repeats, and is left |
