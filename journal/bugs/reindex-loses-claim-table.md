# REINDEX CONCURRENTLY beside DDL left a key without its claim table

**Found by** a model tester (`reindex_beside_ddl_loses_claim_table`).

**Symptom.** Every write of the table got `XX000` until the next schema change.

**Cause.** REINDEX runs without the catalog lock. A schema change took its invalid copy, or the index that replaced the old one, for a new key. A change of an internal object then
named a claim table and did not create it.

**Fix.** Invalid indexes are no keys, and an index that replaces one of the same name keeps its claim table. It is filled again unless the statement leaves that table
alone. Comparing only the definition and the table's file missed a replaced column and a new collation, as a model tester showed (`replaced_key_keeps_old_claims`; the test is
`keyThatAnAlterTableReplacesUnderItsNameGetsNewClaims`). A schema change that refills a claim table now always restarts the moves, unless it is a TRUNCATE.

**Test.** `GlobalUniqueKeyTest.concurrentReindexBesideSchemaChangesKeepsTheClaimTable`. Without the fix it fails by a deadlock with the needless refill.
