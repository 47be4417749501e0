# LIMIT … FOR UPDATE skipped a row whose key changed

Found by a model tester: `concurrency/limited_lock_skips_row_with_changed_key`.

**Symptom.** The query waited for the first row, whose holder changed its primary key, and then returned the second row.

**Cause.** `LimitedLock` locks candidates by key, and went on to the next candidate when one was missing.

**Fix.** Without SKIP LOCKED, a missing candidate makes it read the candidates again. With SKIP LOCKED the row was locked while its key changed, so skipping it is right.

**Cost.** One more read after each such wait. [It ignores](bug-write-changes-later-rows.md) the rows that were committed during the wait.

**Test.** `RowLockTest.rowThatChangesItsKeyIsStillTheFirst`.
