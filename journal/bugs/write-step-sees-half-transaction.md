# A statement that wrote or locked saw half a transaction

Found by a model tester. Cases: `concurrency/read_after_write_step_sees_half_transfer`, `concurrency/one_shard_write_step_sees_half_transfer`.

**Symptom.** Beside transfers, 22% of the sums after a write in WITH were wrong, and 55% of those that a one-row UPDATE stored.

**Cause.** `ReadValidator` skipped every step after the first write or lock, and every write on one shard.

**Fix.** Each step that scans rows which the statement neither writes nor locks (`SCANS_UNLOCKED_ROWS`) is validated against all others. A statement with several steps has a
savepoint in a transaction block, and a validated autocommit write runs in a transaction.

**Regression.** At first, a repeated attempt held all commits across a write between two reads. With a busy row the write waited for a held commit, so the statement took over 20 s and stalled other
clients for 5 to 9 s (`read_write_read_statement_starves`). Now `CutExport` copies the held cut into exported snapshots for the reads, and the write ends the hold. Only a second write, or a read of
the transaction's own rows, needs the hold across a write. It is then given up when that write is slow.

**Wrong guess.** The first fix exempted every step that scans only its own target, because PostgreSQL shows such rows in their newest version. It never shows rows that were inserted after
the snapshot, though, and a second model tester got unequal counts from two DELETEs (`write_steps_see_half_of_inserts`). Those steps are now validated too, with two exceptions:

- A first step that finds its one row by a unique key. The row stays locked, so the statement can as well begin then. Without this, two transfers in one statement each would reject each other,
  and the next attempt's cut would hold the commit for whose row lock it waits.
- A step on a table in which an earlier step has locked or selected the candidates, as in MERGE or a job queue. On several shards it is validated against itself.

**Other rows of a locked table.** The second exception also covered a later write of *other* rows of the locked table. Validating every such step would starve job queues, so the planner decides:
`LockedRows` accepts a write whose unique key must equal that of a row from the locking query. Any other statement with two writes or locks gets a `SeparateStepsNode`, under which the exception ends with each step.

**A row that is always locked.** A second write needs the hold across the first, which then waited for a held commit in each of 12 attempts, and the statement got `40001`. Now `WriteLocks` first locks the rows of the earlier
attempt's writes, with queries that `LockCalls` derives from them, and only then takes the cut. It cannot do that for a condition with a user's or volatile function, or after SKIP LOCKED or NOWAIT, whose rows would differ.
If a query fails, as for a role that may only delete (`retried_delete_needs_update_privilege`), the next attempts do without them. A repeated statement acts like one that arrived after the wait.

**Still open.** PostgreSQL cannot run a write on an earlier snapshot under READ COMMITTED, so `writeAfterWaitingStepKeepsALaterRow` is expected to fail, and so is `writesAfterVolatileWriteOfAlwaysLockedRowFinish`.

**Cost.** A savepoint and its release for such statements in a transaction block, and a cut beside concurrent commits on their tables. Under contention for rows that an early step does not name by a key, they can get `40001`. The flag has a protocol field of its own, because
agents of the earlier release reject unknown flags.

**Test.** `WriteStepIsolationTest`.
