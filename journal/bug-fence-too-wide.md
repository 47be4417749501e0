# Fences delayed statements on other rows

Found by a model tester: `history/fence_blocks_unrelated_statements`, `history/inherited_fence_covers_whole_table`. While one shard of a prepared transaction was unreachable,
statements on other rows got `53300`.

| Cause | Fix | Test |
|---|---|---|
| The proxy's helper queries had unknown effects, so they waited for every fence | `Effects.READS_CATALOGS` | `InterruptedCommitTest.unresolvedPartsDelayNoStatementOnAnotherTable` |
| After a restart, an agent knew only the tables that a prepared transaction had locked | A part stores up to three buckets in the key of an advisory lock, which PostgreSQL keeps with it | `ShardRestartTest.inheritedTransactionFencesOnlyItsBuckets` |

The transaction's name could hold the buckets too, but the previous release could not parse it after a failover.

- **Cost.** One more prepared call before PREPARE, in the same round trip. Not measured.
- **Limit.** An inherited fence covers whole buckets, and whole tables for a part with more than three. A query that calls a function which reads any table waits for all fences in its buckets.
