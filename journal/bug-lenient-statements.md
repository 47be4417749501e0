# Statements that PostgreSQL rejects succeeded

Known as K14 and K32, and confirmed by a model tester: `answers/k14_rejected_statements_succeed`, `answers/k32_valid_statements_fail`.

The proxy implements these commands itself, and lacked PostgreSQL's checks.

| Statement | Now |
|---|---|
| EXECUTE | Follows the rules of assignment casts, also for arrays and domains |
| RESET | Fails for a parameter that the user cannot change |
| DROP INDEX CONCURRENTLY | Refuses a partitioned index |
| COPY FREEZE | One shard decides, with a COPY FREEZE of no rows. That failed with `25000` until COPY used the unnamed portal |
| RETURNING beside skipped rows | Each row of VALUES stores its number with `set_config`, and RETURNING reads it. Returning the shard key would not tell two rows of one key apart |
| A view's whole row | Each reference is cast to the view's type, after the expansion has made the view's columns known. Under GROUP BY that row, only plain outputs are: adding the columns to the grouping term made ROLLUP wrong (`view_row_grouping_is_wrong`) |
| A skipped subquery | An expression over its totals is evaluated inside the outer query, and the select list of EXISTS not at all. Shards apply the conditions of HAVING on grouped values. After any other data exception, `RetryInPlaceNode` lets one shard evaluate the whole query over the fetched tables |

**Tests.** `rejected-statements.sql`, `copy-freeze.sql`, `returning-order.sql`, `view-rows.sql`, `skipped-values.sql`, `moved-values.sql`, `ViewsAndWritableWithTest.wholeRowHasTheTypeOfItsView`.

## Still open

`OpenDifferencesTest` shows each. Neither changes stored data.

- After a write of the transaction, above READ COMMITTED or in a write, a skipped subquery that fails on its own rows still raises the error. It has aborted the shard's transaction,
  so a second attempt would need a savepoint around every bounded query. The second attempt also fails for tables beyond `intermediate_result_bytes`.
- A view's unqualified whole row keeps the type `record` beside a system relation or a function with unknown columns, one of which could have that name.
