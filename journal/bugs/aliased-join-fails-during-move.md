# A join with an alias failed while a bucket moved

Found by a model tester: `aliased_join_fails_during_move`.

**Symptom.** `FROM (orders JOIN items USING (k)) AS joined` got `42P01` on the shards of a move.

**Cause.** The bucket filter went into WHERE with the table's name, which the join's alias hides. Only a shard with moving rows runs that variant, so planning never showed the error.

**Fix.** Such a table becomes a subquery with the filter. A lookup by a global unique key added its condition in the same way, and now skips such a table (`unique_keys.sql`).

**Test.** `SchemaChangeDuringMoveTest.evaluatesNoConditionOnOutdatedRows`.
