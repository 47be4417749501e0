# LIMIT … FOR UPDATE returned a row that no snapshot gives

Found by a model developer's [comparison of waiting writes](write-changes-later-rows.md#comparison-with-postgresql) with one PostgreSQL.

**Symptom.** `ORDER BY rank LIMIT 1 FOR UPDATE` waited for a transaction that deleted all rows, and inserted them again with a new first one. It returned the second row.
PostgreSQL returns no row, and a statement that starts after the wait returns the new first one. A job queue's `UPDATE … WHERE id = (SELECT …)` updated that second row.

**Cause.** `LimitedLock` reads candidates, and locks them by key under a later snapshot, which finds a new row with a candidate's key. A lock on one shard was not validated against the read.

**Fix.**

- The first lock is validated like one on several shards. That covers a wait in the agent, as for escrow reservations.
- A later lock follows a wait, so a commit is expected. If the buckets of its rows have had one, the candidates are read again. Unless the locked rows still come first, the statement runs again.
  An update looks like a replacement here, and a LIFO queue would have one in most attempts. So this happens at most twice, and the third result stands.

SKIP LOCKED is unchanged.

**Incomplete at first.** A model tester (`limited_lock_returns_reinserted_row`) found that a write to a table with triggers, partitions or children still took the new row.
Its effects name no single table, which counted as "no commit". It now counts as a possible one (`limitedLockOfAPartitionedTableReturnsNoReplacement`).

**Also fixed.** With a primary key that can change, each fallback to a later snapshot read four times as many candidates as the one before. Twelve workers on a LIFO queue got `54000` once.
The length now grows only when all candidates have been tried. No test shows this.

**Failed attempt.** Continuing with a later snapshot before the next lock needs no repetition. But it displaced a locked row, which stayed locked (`limitedLockLocksNoSpareCandidate`), and tripled a FIFO queue's longest wait.

**Cost.** A savepoint for such a query in a transaction block, and one or two more reads after a wait. Twelve workers without SKIP LOCKED claimed between 4% more and 63% fewer jobs, with a median of 18% fewer,
in eight pairs of 8 s runs on an overloaded host. A model tester measured 40% fewer with eight workers.

**Tests.** `WaitingWriteTest.limitedLockReturnsNoReplacementBehindANewRow` and `limitedLockReturnsNoReplacementThatSortsLater`.
`limitedLockReturnsNoReplacementAfterRepeatedWaits` shows the third result, and is expected to fail.
