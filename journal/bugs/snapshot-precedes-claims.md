# REPEATABLE READ found no row by a global key after another session's DDL

**Found by** a model tester (`repeatable_read_lookup_misses_rows_after_claim_refill`).

**Symptom.** After CREATE UNIQUE INDEX or REINDEX INDEX, an older transaction's lookups, UPDATEs and DELETEs by that key matched nothing.

**Cause.** The DDL truncates and fills the claim table, so an older snapshot sees it empty. A missing claim counted as proof that no row exists.

**Fix.** With one snapshot, the query of the claims also tests whether the snapshot's `pg_class` has the table's present file. If not, the statement runs on all shards.

**Test.** `GlobalUniqueKeyTest.snapshotFromBeforeTheClaimsFindsItsRows`.

**Costs.** One catalog lookup for each such query. Such a transaction still gets `40001` when it writes a key that existed at the refill.
