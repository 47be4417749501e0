# A statement was repeated, or reported as not applied, after it had had an effect

Found by model testers. Cases: `clients/binary_record_write_applied_twice`, `durability/binary_record_write_repeats`, `clients/fetch_skips_rows_after_ddl`,
`clients/failed_statement_keeps_function_write`, `concurrency/insert_subquery_commits_separately`, `clients/copy_fails_after_unrelated_ddl`.

**Symptom.** Beside unrelated DDL, an UPDATE that returned a binary record was applied twice, FETCH skipped a batch, and COPY got `40001`. A failed INSERT or EXECUTE kept the
write of a function in its subquery or argument.

**Cause.** The retry after a stale catalog assumed that the failed call was the statement's first effect. Only `runAtomically` and COPY had a guard, each its own.

**Fix.**
- `SessionGateway` counts the effects that cannot be undone: commits within a statement, rows taken from a portal, the start of a COPY, session function calls, and changes in the
  transaction that no savepoint has undone. `StatementRetry` compares that count before every repetition. It belongs to the session, so nested statements share it.
- An error after a commit becomes `08007` (`Session.translateError`).
- So that neither guard is normally needed, the paths above run in one transaction, and a statement with an effect continues under a newer catalog unless its tables have changed.
- A lookup by a global unique key no longer repeats a write whose triggers can have run. A cursor whose rows were lost in a failed conversion cannot continue.

**Wrong guess.** Counting every completed write looked safest, but `nextval` before a duplicate key, and a skipped INSERT before its general plan, would turn `23505` into `08007`.
`WriteEffects` therefore excludes locks, sequences and writes of no rows without triggers. Claims that precede their row, and resumable DDL, never cause `08007`.

**Regression.** A locking query on a partitioned table counted as a change, because its locked tables are unknown, and got `08007` beside transfers (`partitioned_lock_gets_unknown_outcome`).
Its write scope now decides. Test: `WriteStepIsolationTest.rejectedLockOfPartitionedTableRunsAgain`.

**Cost.** An autocommit write that returns a binary anonymous record, or whose subquery writes or locks, does not share a commit.

**Tests.** `StatementRepetitionTest`, and `function-writes.sql` in `WriteScriptTest`.
