# A waiting write changes rows that were committed after it began (K6)

**Found by** the manual, and confirmed by a model tester. Case: `concurrency/known_k6_write_changes_later_rows`.

**Symptom.** A DELETE by a column that does not route waits for a row, and then also deletes a row that was inserted meanwhile. So did a write on all shards.

**Cause.** A write's reply reported the commits up to its end, including the one that it had waited for. The proxy then repeated the statement with a new snapshot.
`LocateRowsOperator` also repeated it whenever a candidate was missing.

**First fix.** `SnapshotProbes`, which served only cuts, now finds out when any validated write has its snapshot, and the reply reports the commits up to then. Without one, the
shards have done what PostgreSQL does, so located rows need no second read. 
Pipelines keep the old rule, because their later statements must see what an earlier one waited for.

**Cost.** A validated write that runs over 6 ms causes a query of its backend's state, and more at growing intervals until it has a transaction ID or waits.

**Second fix.** Each remaining case repeated the statement after its wait, or took its snapshot after it.

| Case | Fix |
|---|---|
| A commit at the statement's start rejected it only at its end. After a wait of 2 s, the tolerance for clock rates covered 200 ms | `WriteValidation` asks for the snapshot of a write that has run for 5 ms, validates it then, and cancels all parts if one is rejected. A located write reads its candidates again then |
| The wait was shorter than the probe's interval | Each commit on the write's rows first probes it |
| The statement queued in the agent | Validated writes, and those without a unique key, bypass the queue, up to a sixth of `shard_max_connections` at a time |
| The row's key changed | A located write is restricted only to the columns that cannot change, so PostgreSQL follows the row |
| `LIMIT … FOR UPDATE` read its candidates again after each missing one | Only if the key can change. It admits a new key only in the bucket of an earlier candidate |

**A slow scan** had neither a wait nor a new transaction ID, so its cut held commits for up to 5 s and it never finished (a model tester's `bulk_write_starves_beside_inserts`). The probe now also accepts a
`backend_xmin` after BindComplete, unless the transaction has an open portal.

**Failed attempt.** Admitting a new key only in the missing row's bucket, on a row with an `xmax`, skipped the candidates that the holder had renumbered (`limited_lock_skips_renumbered_rows`), and a row whose key changed just before its lock
(`limited_lock_skips_row_with_changing_key`). Only a row that was waited for stays locked. It also needed SELECT on the whole table (`limited_lock_needs_table_privilege`), and was undone.

**Wrong guess.** The early validation first covered only the waiting part. The part that had finished was rejected, and the scatter still waited for the other.

**Not built.** A cut before every such write holds commits for as long as a scan finds no row. Following `ctid` chains with `currtid2` needs a snapshot that stays open on each shard: once the holder
has committed, PostgreSQL can prune the old version, and a renumbered row then looks deleted. A locking portal on each shard has the right snapshot, but after a row that stops matching it locks the shard's next one, which can lie beyond the LIMIT.

**Cost.** One more request for a validated write that runs over 5 ms, and a query of a backend's state before a commit beside such a write. Up to 16 more backends wait for rows.
The request travels with an empty `TakeCut`, which an agent of 593509b0 refuses. None of this was timed.

## Statements that act as if sent after their wait

A statement that waits in the agent has no backend, and so no snapshot yet: in the queue of a row that it names by a unique key, beyond those 16, for a backend, or for escrow reservations.
A backend for each waiter [filled the pools](../hot-rows.md). A statement that is repeated after a wait takes new snapshots too.

**One PostgreSQL can give the same rows.** It takes a READ COMMITTED snapshot at some time between the statement's arrival and its reply, and promises no earlier one. Take the execution in which the backend is not scheduled until the last attempt begins.

1. Before that attempt, the statement has changed no row: a waiter has not run, and a rejected attempt is undone.
2. The last attempt is validated by itself, so its steps see one state, which has every commit that was acknowledged before the statement was sent.
3. `now()` and `statement_timestamp()` give the arrival in both executions. The undone attempts leave only gaps in sequences.

So the result and the committed rows are those of that execution. The two differ only in the locks that the statement holds before its last attempt.

| The statement | Its earlier locks | Can a client tell? |
|---|---|---|
| Has one call, and waits in the agent | None | Not by SQL (`WaitingWriteTest.queuedWriteByUniqueKeyActsAsOneLaterStatement`). But `status` shows it waiting for a row, so `queuedWriteByUniqueKeyKeepsAReinsertedRow` is expected to fail |
| Has several calls, of which one waits, and is then repeated | Those of the other calls | Yes, by NOWAIT, SKIP LOCKED or a wait of its own. Such a lock proves in PostgreSQL that the snapshot is older. `WriteStepIsolationTest.writeAfterWaitingStepKeepsALaterRow` is expected to fail |

**Not built for the second case.** The later write would have to run on the first snapshot. That needs an exported snapshot before every statement with two writes, and a write that is restricted to its row versions and their successors.
A condition on `ctid` does not follow a row that is updated during the write. Returning `40001` instead would fail every such statement that waits for a row.

`LIMIT … FOR UPDATE` [continues with a later snapshot](limited-lock-skips-row.md) if it cannot tell a candidate's new key from a new row, or once its 32 spare candidates are gone. The same argument holds for it.

**Failed attempt for the first case.** A waiter that its probe finds blocked left the queue for PostgreSQL, within the limit of 16. Five of the eight cases of `HotRowTest` then failed. One row took 17 backends,
which are the ones that validated writes need, and a deadlock through the queue aborted another transaction than the test requires. Waiters in PostgreSQL also race for each new row version, which ends the promised order. It was undone.

## Comparison with PostgreSQL

A script ran 33 statements beside 7 changes by the holder, and 3 kinds of wait: in PostgreSQL, behind another waiter with the 16 backends taken, and for an escrow reservation.
It compared each result and the stored rows with two executions on one PostgreSQL, whose statement starts before the commit or after it. 678 of the 693 results equalled one of them. The others had two causes:

- `LIMIT … FOR UPDATE` [returned a replaced row](limited-lock-returns-replaced-row.md), which is fixed.
- A sorted `FOR UPDATE` [merged its rows by their newest values](sorted-lock-merges-new-keys.md), which is fixed without a LIMIT.

**Tests.** `WaitingWriteTest`, `InterleavingTest.waitingDeleteSeesNoLaterSnapshot` and `queuedDeleteKeepsALaterRow`. `LocateRowsTest.updatesAllMatchingRowsOfTransactionThatCommitsBeforeItsWrite` asserted the bug, with a row lock.
It now delays the write's snapshot with a table lock.
