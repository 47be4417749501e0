# Rewriting a statement changed its outcome

Found by a model tester: `batching/parameter_differs_from_original_text`, `batching/appended_returning_fails_update`.

| Symptom | Cause | Fix |
|---|---|---|
| `'5'` in an `interval day` field stored 5 seconds | A literal became a parameter, and only table columns were checked for interval fields | A write with an untyped interval literal keeps its text |
| `23514` from an UPDATE of no row | A domain checks a parameter at Bind | So does an UPDATE that may assign a literal to a domain |
| A column named `kiloshard_argument_1` | A combined read recognized CAST only at the start of a FROM item | Any CAST in such an item prevents combining |
| `21000` | The appended RETURNING list took a deferred unique key for one row | Such a table's writes do not use the key |
| `42P09` | It qualified columns by a name that two tables had | That write invalidates the whole table's pages |

- **Tests.** `SharedCommitTest.rewrittenWritesMatchPostgres`, `CombinedReadsTest`.
- **Cost.** Those statements are planned for each distinct text. The first fix counted every user-defined type, which a model tester measured as 3 to 4 times
  slower for enums (`slower_than_release`). The catalog now marks columns of enums and extension types; an older catalog gets the marks with its next schema change.
