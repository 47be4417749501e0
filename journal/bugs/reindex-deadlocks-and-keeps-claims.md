# REINDEX deadlocked with writes, and REINDEX TABLE kept wrong claims

**Found by** a model tester. Cases: `reindex_deadlocks_with_inserts` and `reindex_table_keeps_claims`.

| Symptom | Cause | Fix |
|---|---|---|
| Upserts got `40P01` beside REINDEX INDEX of a global key | The refill locks the table and then its claims, and an upsert the reverse | It drains both first, as ALTER TABLE does. DROP INDEX now drains its table too |
| REINDEX itself got `40P01`, in 1 of about 45 runs under load | Each shard's REINDEX waited for a transaction that had queued behind another shard's | Maintenance without CONCURRENTLY is repeated after a deadlock |
| After a key's function was replaced, and REINDEX TABLE, a duplicate committed | Only REINDEX INDEX refilled claims | REINDEX TABLE, SCHEMA and DATABASE refill the keys that call a user's function |

**Cost.** That refill blocks the table's writes, also with CONCURRENTLY.

**Damage.** `REINDEX INDEX` of such a key repairs its claims, or names a duplicate.

**Tests.** `DdlTest.reindexOutlastsADeadlockWithCrossShardWrites` and `reindexOfATableRefillsTheClaimsOfAReplacedFunction`. The drain has only the tester's script.
