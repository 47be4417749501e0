# A move's warm-up executed writes

Found by a model tester: `history/move_replays_recent_writes`. K31 has the same cause.

- **Symptom.** After a move, values were NULL, and rows were deleted or inserted twice.
- **Cause.** The target bound the source's recent statements with NULL parameters, to plan them. `Command.withPortal` turned "bind only" into
  "execute" for a write that returns only partition columns. K31's error was the same Bind for a statement with a bucket filter.
- **Fix.** The warm-up only parses. Bind was removed rather than repaired, because it evaluates domain checks and immutable functions. `withPortal` keeps "bind only".
- **Test.** `SharedBackendTest.warmUpExecutesNoWrite`.
- **Cost.** A new backend loads its planner's catalog entries at the first client statement. Not measured.

`LockProbe` still runs a waiting write with a `lock_timeout` of 1 ms, because nothing else tells whether PostgreSQL would make it wait. It has
no COMMIT, and now excludes statements that name `nextval`. A trigger's or default's sequence can get a gap.
