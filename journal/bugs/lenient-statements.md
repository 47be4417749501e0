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
| A view's whole row | Each reference is cast to the view's type, after the expansion has made the view's columns known. Under GROUP BY that row, the cast goes through text: adding the columns to the grouping term made ROLLUP wrong (`view_row_grouping_is_wrong`). Beside a system relation or a function, the name could be one of their columns, so a shard infers its type first (`AmbiguousViewRows`) |
| A skipped subquery | An expression over its totals is evaluated inside the outer query, and the select list of EXISTS not at all. Shards apply the conditions of HAVING on grouped values. After any other data exception, `RetryInPlaceNode` lets one shard evaluate the whole query over the fetched tables. In a transaction that has written or is above READ COMMITTED, the first attempt runs in a savepoint |

**Tests.** `rejected-statements.sql`, `copy-freeze.sql`, `returning-order.sql`, `view-rows.sql`, `skipped-values.sql`, `moved-values.sql`, `ViewsAndWritableWithTest.wholeRowHasTheTypeOfItsView`.

**Cost.** In such a transaction, a bounded query with a subquery needs two more round trips to each shard that has the transaction. An ambiguous view row needs one more description when it is planned.

**Wrong guess.** The cast of an ambiguous name failed with `42846`, because `TimeTextGuard` wrapped it as possible text. The guard also refused the cast through text for a row with the word "today". It now skips both casts.

**Grouped rows.** Such an ambiguous name kept the type `record` if its query had GROUP BY and used it in a subquery or as `v.*` too, because no cast can be the grouping term then. The probe now tests the name in WHERE,
and the casts follow the expansion, as they do for an unambiguous name.

## Still open

`OpenDifferencesTest` shows it. It changes no stored data.

- In a write, a skipped subquery that fails on its own rows still raises the error. A savepoint around each such write would be a subtransaction with an ID, of which 64 delay a recovery.
  The second attempt of a query also fails for tables beyond `intermediate_result_bytes`.
