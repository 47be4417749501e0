# A moving bucket's second copy causes errors

**Found by** a model tester, on 593509b0. Cases: `growth/second_copy_causes_errors`.

**Symptom.** `WHERE 100 / quantity > 1` gets `22012` from a deleted row while its outdated copy exists. CREATE TABLE … PARTITION OF got `23514`.

**Cause.** PostgreSQL evaluates a cheaper condition before the bucket filter. The DDL had no existing target table, so no foreign rows were deleted.

**Fix.** The DDL deletes them. **Queries are still affected**; no row of the copy is returned or changed.

**Test.** `SchemaChangeDuringMoveTest.createsAPartitionDespiteOutdatedRowsInTheDefaultPartition`; `evaluatesNoConditionOnOutdatedRows` is expected to fail.

**Attempts and costs.** Turning every data error into `40001` during a move would hide real ones. A filter made of functions with a lower declared cost would
run first, but shards at bookkeeping version 3 lack them. Neither was built.
