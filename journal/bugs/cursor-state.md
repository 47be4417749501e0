# Cursors had the wrong snapshot, savepoint or settings

Found by model testers. Cases: `clients/driver_cursor_sees_later_writes`, `paging/cursor_ignores_later_settings`, `clients/fetch_escapes_savepoint`.

| Symptom | Cause | Fix |
|---|---|---|
| asyncpg's cursor saw writes made after it was opened | Bind only stored the parameters | A named portal of a query without side effects starts as soon as another message than its Describe or Execute follows the Bind |
| ROLLBACK TO kept the writes and locks of a FETCH, and did not recover from its error | A shard gets its savepoints on demand, and a fetch bypassed that | `Transaction.sendFetch` |
| FETCH printed dates under the settings of DECLARE | The proxy buffers rows that are already text | `OutputSettings`: ISO dates and times are printed again, and any other affected text gets `0A000` |
| A `WITH HOLD` cursor survived a failed COMMIT, with the rolled-back rows | It was marked as detached before the commit | It is marked afterwards |
| A `WITH HOLD` cursor outside a transaction did not run its writing function for unread rows | It streamed | With side effects it is evaluated at the statement's commit |

**Wrong guess.** Converting every text from the old settings to the new ones. A later statement brings the new settings to the cursor's backend, so its batches can have either, and only
an ISO text means the same under both.

**Locking portals.** A named portal that locks rows or calls a writing function starts at its Bind too, as DECLARE does. If its plan cannot fetch on demand, the start is dropped
and the first Execute runs it. A FETCH with NOWAIT or SKIP LOCKED passed no fence, and so skipped the row of a transaction that had already released a row on another shard.
It now passes them: `IsolationTest.fetchSkipsNoRowOfATransactionThatHasReleasedAnotherRow`.

**Sorted locks, subqueries and `nextval`.** These started at the first Execute, and their DECLARE got `0A000`. A `CursorOperator` now runs the plain reads and opens the portals of the last step, and leaves
its locks and sequence calls to the fetch. A sorted query still locks all its rows in the first fetch, which gets `0A000` unless it asks for all.

**Parameters that the proxy holds.** A model tester saw that a cursor on `current_setting` without FROM ignored a SET LOCAL before its first FETCH, because DECLARE evaluated it.
Such a query now starts at its first FETCH. A query with tables has the values of `application_name` and similar parameters in its text, so its fetch gets `0A000` while one that it can read differs.

**DDL.** A model tester found that a sorted cursor kept its values after the table that its function reads was renamed or dropped, or after CREATE OR REPLACE with a comment. A regular expression
had classified the statement. `DdlChanges` now reads its tokens.

**Limited and nested locks.** A portal that locks rows of several shards with LIMIT, or locks or calls `nextval` in a subquery, cannot start at its Bind. Its lock is a statement of its own, whose keys are unknown then.
It saw its transaction's later writes, and now gets `0A000` after one (`unstartedPortalIsRefusedAfterAWriteOfItsTable`). Above READ COMMITTED, its Bind fixes the transaction's snapshot.

**Still open.** Under READ COMMITTED, that portal sees other transactions' commits between its Bind and its first Execute. `limitedLockingPortalSeesNoCommitAfterItsBind` is expected to fail.
Running it at Bind would lock rows that PostgreSQL leaves free. An error after any such commit would fail most polls of a busy queue by a driver that sends Bind and Execute separately.
The exact answer needs an operator that keeps a stream of candidates open between statements.

**Tests.** `TransactionStateTest.namedPortalHasTheSnapshotOfItsBind`, `lockingPortalHasTheSnapshotOfItsBind`, `sortedLockingPortalHasTheSnapshotOfItsBind` and `portalThatCallsNextvalHasTheSnapshotOfItsBind`,
`RowLockTest.sortedCursorLocksItsRowsAtItsFetch`, and `cursor-effects.sql` in `WriteScriptTest`.
