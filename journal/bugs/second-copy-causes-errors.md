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

**One bucket.** Such a statement had no filter. PostgreSQL evaluates the key's comparison after other conditions of one operator, so in a scan without an index they failed on another key's outdated row.
A statement on one table now gets the filter if it has a further condition, and no index starts with the shard key or the routing ID (`evaluatesNoConditionOfOneBucketOnOutdatedRows`).
Its scan then always hashes each row, and is not combined with other reads. A lower cost for the equality functions was rejected: it would also move `a / b = 1` before a guard on `b`.

That fix first left the RETURNING columns for the page cache out of the filtered text. Every UPDATE or DELETE by key of such a table, as after an import, then left its cached pages stale for good.
No tester noticed; one run of `AdoptionTest` did, since few of its updates reach a page. `PageCacheTest.writeOfATableWithoutAnIndexOnItsShardKeyInvalidatesCachedPages` now covers it.

A join, or a scan that PostgreSQL prefers to the key's index, has no filter in one bucket. There, one PostgreSQL also evaluates the condition on the rows of other keys.
