# One statement executor

## Problem

Five loops repeated a statement or a part of it, each with its own limit.

| Loop | Repeated | After | Limit |
|---|---|---|---|
| `Session.retryOnStaleCatalog` | The statement | A stale catalog | 20 repetitions |
| `StatementRetry` | The statement | A read conflict, or a deadlock of row locks | 12 attempts; 5 or 2 for deadlocks |
| `DeadlockRetry` | One step of DDL or LOCK | A deadlock of table locks | 5 or 2 attempts |
| `AgentPageReader` | One page call | A lapsed lease, or a commit during the call | 3 or 6 attempts, 7 probes |
| `RetryState` | One call | A redirect or an outage | 10 s |

The first three were nested. Two of them kept savepoints, and three places copied an exception so that the enclosing loop would not recognize it.
Their interplay caused [a lost write](bugs/savepoint-index-shift.md) and [a repeated one](bugs/statement-repeated-after-effect.md). Reads at a timestamp would have added a sixth loop.

## Design

`StatementExecutor` has the only loop that undoes and repeats. It owns the attempt's `StatementSavepoint` and the `RetryBudget`, which has all limits. An attempt ends in one
`AttemptOutcome`: completed, rejected with a `RetryReason`, delegated or failed. A rejection becomes a plain error in one line, so a nested statement never makes its parent repeat.

| Option | Result |
|---|---|
| Repeat only whole statements | Rejected. `CREATE INDEX CONCURRENTLY` locks its table in its last step, after commits that cannot be undone. So the loop has two scopes: `StatementScope` and `LockStepScope` |
| One count for all reasons | Rejected. A stale catalog discards the plan and its cut, so the statement must escalate again. The conflict count restarts then, as before |
| One deadline for the statement | Rejected. The 10 s bound the wait for one unavailable shard. A report that has run for a minute must still outlast a failover. `statement_timeout` already cancels the attempt |
| Repeat the statement for a rejected page | Not built. A page call has no effect and needs no savepoint, like a redirected call. Repeating the statement would run its earlier steps again, and expose it to load shedding again. The loop stays below the executor |

`ReadEscalation` is what remains of `StatementRetry`: the choice of the next attempt's cut. It can be deleted without touching the loop.

## What changed in behaviour

- A lock step releases its savepoint after a rollback, and creates another. That adds one round trip to a repetition that already sleeps for 200 ms.
- If that rollback fails, the client gets the lost shard's `40001` instead of `40P01`.
- A statement's own undone writes no longer lower its deadlock limit after a stale catalog.

The design review estimated that 300 lines would go. The three loops had 330 lines, and the seven files that replace them have about 500, with their imports and comments.
The gain is that a new reason for a repetition is one enum constant and one case. Operators still call `makeWritesUndoable`, until the planner declares the kinds of steps.
