# Values changed on their way between shards

Found by model testers: `answers/returning_uses_old_value`, `answers/shards_merge_distinguishable_values`, `answers/volatile_value_evaluated_again`,
`answers/union_all_limit_takes_later_operand`, `answers/small_planner_differences`, `answers/documented_statements_fail`.

Each rewrite assumed a precondition that it did not check.

| Symptom | Cause | Fix |
|---|---|---|
| A subquery in RETURNING found no row | It inherited the filters of WHERE | Only key columns, which no write changes, pass a constant to RETURNING |
| `citext` values were lost before a comparison as text | Shards applied DISTINCT in the column's type | Only for types and collations whose equal values stay equal. A DISTINCT aggregate with FILTER sends its argument instead of its columns |
| A volatile value differed between shards | Each shard evaluated it | A function in FROM and a subquery of ON CONFLICT or RETURNING run first. `avg` of a volatile value runs in the final query |
| `a UNION ALL b LIMIT 1` returned `b` | Each shard ran both operands | Each operand is read in a step of its own, with the LIMIT |
| A filter on a USING column ran in the wrong type | The merged column was taken for the left one | Only within one family of types |
| Wrong implicit names; a captured alias; a literal under ROLLUP | Missing rules | Added. The generated alias has the prefix `kiloshard_` |
| `system_rows(n)` gave n rows for each shard | The clause went to every shard | `0A000` |
| `schema.table.column`, `json` beside GROUP BY and `isbn13` failed | A subquery has no schema, `json` no equality, `isbn13` no binary format | The schema is removed, and such values travel as text |

Copying the LIMIT into the text of each operand was tried first, and missed a UNION ALL in WITH or under a filter.
A hidden operand number as the sort key of UNION ALL was considered. Every shard would then read all rows of the last operand.

**Cost.** `avg` of a volatile value, an unsorted UNION ALL with a LIMIT, and IN or UNION over `citext` or an explicit collation can now reach the size limit of intermediate results.

**Test.** `moved-values.sql`.
