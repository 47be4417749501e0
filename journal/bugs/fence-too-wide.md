# Fences delayed statements on other rows

Found by a model tester: `history/fence_blocks_unrelated_statements`, `history/inherited_fence_covers_whole_table`. While one shard of a prepared transaction was unreachable,
statements on other rows got `53300`.

| Cause | Fix | Test |
|---|---|---|
| The proxy's helper queries had unknown effects, so they waited for every fence | `Effects.READS_CATALOGS` | `InterruptedCommitTest.unresolvedPartsDelayNoStatementOnAnotherTable` |
| After a restart, an agent knew only the tables that a prepared transaction had locked | A part stores its shard keys and buckets in the keys of advisory locks, which PostgreSQL keeps with it | `ShardRestartTest.inheritedTransactionFencesOnlyItsKeysAndBuckets` |

The first fix used one lock for up to three buckets, and fenced whole tables beyond that. A part with an incomplete set of locks still fences its tables. The transaction's name could hold the buckets too, but the previous release could not parse it after a failover.

The name now holds the footprint: see [commit-costs.md](../commit-costs.md).

- **Cost.** One more prepared call before PREPARE, in the same round trip, with 3 locks for one shard key and at most 73. Not measured.
- **Limit.** An inherited fence covers its keys in every table that a prepared transaction has locked, and those whole tables if the part wrote a reference table. A query that calls a function which reads any table waits for all fences in its buckets.
