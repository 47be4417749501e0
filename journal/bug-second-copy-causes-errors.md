# A moving bucket's second copy causes errors

**Found by** a model tester, on 593509b0. Cases: `growth/second_copy_causes_errors`.

**Symptom.** `WHERE 100 / quantity > 1` gets `22012` from a deleted row while its outdated copy exists. CREATE TABLE … PARTITION OF got `23514`.

**Cause.** PostgreSQL evaluates a cheaper condition before the bucket filter. The DDL had no existing target table, so no foreign rows were deleted.

**Fix.** The DDL deletes them. The filter is now the cheapest condition of its scan: it has no cast or comparison, and `FilterCosts` lowers the cost of its built-in
functions in each shard's database. Tables that are joined within buckets had no filter at all, and get one from `JoinedTableFilters`.

**Test.** `SchemaChangeDuringMoveTest.createsAPartitionDespiteOutdatedRowsInTheDefaultPartition`, `evaluatesNoConditionOnOutdatedRows`.

**Attempts and costs.** Turning every data error into `40001` during a move would hide real ones. Cheap copies of the functions in schema `kiloshard` would fail on
shards that a rolling upgrade has not reached, and PostgreSQL searches for a `LANGUAGE internal` function by name at each execution. A filtered scan now hashes
every row that it visits, also in joined tables.

**Still open.** A statement on one bucket has no filter. Its comparison of the key costs one operator, so another condition of one operator, in a scan without an
index, can still fail on another key's outdated row. `evaluatesNoConditionOfOneBucketOnOutdatedRows` is expected to fail.
