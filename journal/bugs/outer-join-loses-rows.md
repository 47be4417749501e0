# An outer join lost its unmatched rows

Found by model testers: `answers/outer_join_on_unique_key_loses_rows`, `concurrency/outer_join_on_global_unique_key_drops_rows`, `answers/locking_page_loses_unmatched_rows`.

**Symptom.** `LEFT JOIN c ON c.code = 'x'` with a global unique key, and `LEFT JOIN … LIMIT n FOR UPDATE OF t`, acted as inner joins.

**Cause.** Both plans added a condition on the nullable table to WHERE: the shard key from the claim, and the primary key of the lock candidates.

**Fix.** `WhereClauses.restrictStatement` takes the source and rejects a nullable one, which `KeyLookupPlanner` now skips.
A candidate carries a nullable table's key as the text of a row, which is never NULL. Leaving that key out would be wrong: with SKIP LOCKED, the further matches of one row would displace later rows.
The keys of tables from other buckets are now fetched too, and a partitioned table without a key is matched by `tableoid` beside `ctid`.

**Cost.** Such an outer join asks every shard for the nullable table.

**Test.** `outer-joins.sql`.
