# Calls and operators that the analysis did not see

Found by model testers: `answers/routine_sees_one_shard`, `answers/view_changes_with_search_path`, and a lead about `"$user"`.

**Symptom.** A function or trigger counted one shard's rows, and a view over `citext` compared case-sensitively.

**Causes and fixes.**

- `(value).name` was a call only for a function of a row. It now is for any function, unless a table has a column of that name and the value's type may be a row.
- A transition table was taken for a table that does not exist yet. A write to several buckets that fires such a trigger now gets `0A000`.
  Refusing the trigger itself would have stopped all DDL in a cluster that has one.
- `"$user"` in a function's search path was taken for a schema of that name. It now stands for each schema that has the name of a role.
- PostgreSQL cannot print an operator's schema in USING, CASE, NULLIF and IS DISTINCT FROM. The catalog lists the schemas whose `=` a view uses more often than its text
  qualifies it, and a reader whose search path lacks one gets `0A000`. Extending the path instead would change the operators of the reader's own expressions.

`AnalysisUpgrade` applies all this to existing objects.

**Tests.** `moved-values.sql`, `divided-inserts.sql`.
