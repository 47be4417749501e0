# LIMIT … FOR UPDATE skipped a row whose key changed

Found by a model tester: `concurrency/limited_lock_skips_row_with_changed_key`.

**Symptom.** The query waited for the first row, whose holder changed its primary key, and then returned the second row.

**Cause.** `LimitedLock` locks candidates by key, and went on to the next candidate when one was missing.

**Fix.** Without SKIP LOCKED, a missing candidate makes it read the candidates again. With SKIP LOCKED the row was locked while its key changed, so skipping it is right.

**Cost.** One more read after each such wait. [It ignores](bug-write-changes-later-rows.md) the rows that were committed during the wait.

**Test.** `RowLockTest.rowThatChangesItsKeyIsStillTheFirst`.

**A reused key.** A model tester showed that a lock of several candidates skipped a row that took the key of a removed one, if another candidate of that call was locked. The reply did not say
which keys it had locked. Each locked row now ends with its candidate's columns, and only the missing keys are tried again. Locking the call's rows again would
evaluate the select list twice, and locking one at a time costs a round trip for each row. The test is `WaitingWriteTest.limitedLockOfSeveralRowsFindsAReusedKey`.

**A gap.** Another model tester changed keys and made other rows match at the same time. A row that had begun to match took the position of the one with the new key, while a later row was already locked (26 of 461 runs).
The new keys before a locked row are now locked too, up to the limit, and the merge applies the limit. The result is then that of [a later snapshot](bug-write-changes-later-rows.md), and the displaced row stays locked.
The test is `WaitingWriteTest.limitedLockSkipsNoRenumberedRowForALaterMatch`.
At first every candidate before a locked row was locked. A model tester got 29 locks for LIMIT 3 when that row had moved to the end, or the query had no order (`limitedLockLocksNoSpareCandidate`).
