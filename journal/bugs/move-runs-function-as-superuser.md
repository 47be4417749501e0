# Users' functions ran as the superuser

**Found by** a model tester, on 593509b0. Cases: `growth/move_runs_function_as_superuser`.

**Symptom.** A user's `public.unnest(text[])` ran with superuser rights in a move. Recovery and the witnesses had the same calls, and the row cleaner planned
users' index expressions.

**Cause.** Superuser connections had `public` in their search path, where an exact signature wins over a polymorphic built-in function. Moves only changed their
session authorization, which a function can reset.

**Fix.** Every superuser connection starts with `search_path = pg_catalog, pg_temp`. Moves and the cleaner log in as `kiloshard_mover`, a member of the owner's
role that bookkeeping version 4 creates.

**Test.** `UserExpressionMoveTest.runsNoUserFunctionAsSuperuser`.

**Attempts and costs.** `pg_write_all_data` would have let users' expressions write the bookkeeping. Instead, the role gets a grant on each table whose owner
has revoked its own privileges. During an upgrade, a move to a shard at version 3 fails until that shard's agent has restarted.
