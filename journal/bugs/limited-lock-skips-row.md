# LIMIT … FOR UPDATE skipped a row whose key changed

Found by a model tester: `concurrency/limited_lock_skips_row_with_changed_key`.

**Symptom.** The query waited for the first row, whose holder changed its primary key, and then returned the second row.

**Cause.** `LimitedLock` locks candidates by key, and went on to the next candidate when one was missing.

**Fix.** Without SKIP LOCKED, a missing candidate makes it read the candidates again. With SKIP LOCKED the row was locked while its key changed, so skipping it is right.

**Cost.** One more read after each such wait. [It ignores](write-changes-later-rows.md) the rows that were committed during the wait.

**Test.** `RowLockTest.rowThatChangesItsKeyIsStillTheFirst`.

**A reused key.** A model tester showed that a lock of several candidates skipped a row that took the key of a removed one, if another candidate of that call was locked. The reply did not say
which keys it had locked. Each locked row now ends with its candidate's columns, and only the missing keys are tried again. Locking the call's rows again would
evaluate the select list twice, and locking one at a time costs a round trip for each row. The test is `WaitingWriteTest.limitedLockOfSeveralRowsFindsAReusedKey`.

**A gap.** Another model tester changed keys and made other rows match at the same time. A row that had begun to match took the position of the one with the new key, while a later row was already locked (26 of 461 runs).
The new keys before a locked row are now locked too, up to the limit, and the merge applies the limit. The result is then that of [a later snapshot](write-changes-later-rows.md), and the displaced row stays locked.
The test is `WaitingWriteTest.limitedLockSkipsNoRenumberedRowForALaterMatch`.
At first every candidate before a locked row was locked. A model tester got 29 locks for LIMIT 3 when that row had moved to the end, or the query had no order (`limitedLockLocksNoSpareCandidate`).

**Two snapshots in one result.** The query admitted a new key in any candidate's bucket, but no new row elsewhere. After a DELETE and two INSERTs it returned the second new row and skipped the first, which no snapshot gives.
`LimitedLock` now keeps its first snapshot only if the remaining candidates have their order, and each new key in a bucket that has lost a candidate belongs to a row that it has locked by waiting (`xmax`). Otherwise it takes all rows from a new, validated read,
and so [acts as if sent later](write-changes-later-rows.md#statements-that-act-as-if-sent-after-their-wait). That is also the fallback for a join, a shared lock or a role that may not read `xmax`. The test is `WaitingWriteTest.limitedLockMixesNoSnapshots`,
and `limited_lock_stress` had no gap.

**OFFSET.** A model tester changed a sort key during the wait. The locked rows were merged by their new values, so OFFSET skipped another row than in PostgreSQL. They now keep their candidates' order
(`limitedLockAppliesItsOffsetInTheOrderOfItsSnapshot`). Doing so for keys that can change gave another model tester unsorted rows after a renumbering (`limitedLockSortsRowsWhoseKeysChange`).
Such rows are merged one by one by their current values, since a shard sorts by the old ones, and a query with OFFSET reads its candidates once more, and continues with that snapshot if their order has changed.

**Not built.** A portal that locks each candidate under the first snapshot. PostgreSQL checks an index condition again on the row's newest version, so the lock could use only the shard key, and would scan all its rows for each missing candidate.

**What remains.** A subquery that the statement ran before its candidates keeps the first snapshot. A row that gets a new key and also sorts behind all 32 spare candidates is dropped, while the first snapshot is kept.
`limitedLockReturnsNoLaterRowOfTheSameShardKey` shows the later snapshot, and is expected to fail.
