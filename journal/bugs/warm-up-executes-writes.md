# A move's warm-up executed writes

Found by a model tester: `history/move_replays_recent_writes`. K31 has the same cause.

- **Symptom.** After a move, values were NULL, and rows were deleted or inserted twice.
- **Cause.** The target bound the source's recent statements with NULL parameters, to plan them. `Command.withPortal` turned "bind only" into
  "execute" for a write that returns only partition columns. K31's error was the same Bind for a statement with a bucket filter.
- **Fix.** The warm-up only parses. Bind was removed rather than repaired, because it evaluates domain checks and immutable functions. `withPortal` keeps "bind only".
- **Test.** `SharedBackendTest.warmUpExecutesNoWrite`.
- **Cost.** A new backend loads its planner's catalog entries at the first client statement. Not measured.

## The lock probe

`LockProbe` ran a queued write with a `lock_timeout` of 1 ms and rolled it back, to learn whether PostgreSQL would make it wait. An upsert's default then drew a sequence value twice.

- **Fix.** The planner renders `SELECT FROM table WHERE condition FOR …` for each `RowTarget`, and the probe runs only that. A statement without such a query leaves the queue, and waits in PostgreSQL:
  one with a volatile condition, an upsert with a trigger, or one from a proxy of 593509b0. At first all of them did, and filled the pool (a model tester's `hot_upsert_with_trigger_exhausts_backends`).
  Beyond a sixth of `shard_max_connections`, they now count as blocked.
- **Rejected.** No probe, and a queue for each condition: `quantity >= $1` would give each amount its own queue.
- **Checked.** An escrow load updates by zero, on a table that has no trigger. A located write's `UPDATE … WHERE false` changes no row, and statement triggers are refused.
- **Test.** `WaitingWriteTest.queuedWriteRunsOnce`.
