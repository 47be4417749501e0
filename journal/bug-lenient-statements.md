# Statements that PostgreSQL rejects succeeded

Known as K14 and K32, and confirmed by a model tester: `answers/k14_rejected_statements_succeed`, `answers/k32_valid_statements_fail`.

The proxy implements these commands itself, and lacked PostgreSQL's checks.

| Statement | Now |
|---|---|
| EXECUTE | Follows the rules of assignment casts, also for arrays and domains |
| RESET | Fails for a parameter that the user cannot change |
| DROP INDEX CONCURRENTLY | Refuses a partitioned index |
| COPY FREEZE | Fails unless the transaction has written something, as a TRUNCATE or CREATE TABLE has |
| A view's whole row | Has the view's type as a plain item of the outermost select list |
| A skipped subquery | An expression over its totals is evaluated inside the outer query, and the select list of EXISTS not at all |

**Tests.** `rejected-statements.sql`, `moved-values.sql`, `ViewsAndWritableWithTest.wholeRowHasTheTypeOfItsView`.

## Still open

`OpenDifferencesTest` shows each. None loses or changes stored data.

- A skipped subquery that fails on its own rows still raises the error. Its step runs first, and an error aborts the shard's transaction, so deferring it would need a savepoint around every such step.
- In a transaction block, RETURNING is in the order of the shards if ON CONFLICT skips a row. A shard's reply does not tell which input row each output row is for.
- COPY FREEZE into an older table succeeds after any other write of the transaction.
- A view's whole row in another position has the type `record`.
