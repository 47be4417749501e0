# The agent tier

## Problem

With direct connections, 300 proxies and 64 shards need 19,200 backends. Each would carry about 22
operations a second, so nothing could share a round trip or a commit, and ownership would have to be
checked inside PostgreSQL. An agent on each database host costs one more hop. In return a shard has a
few backends whatever the proxy count, statements batch across proxies, and ownership is a bit test.

The decisions below were reasoned and then tested, not timed against their alternatives. The timed
ones are in [batch-pacing.md](batch-pacing.md) and [shard-planning.md](shard-planning.md).

## One event loop for all shards of an agent

With a loop per shard, every request would cross from its connection's thread to its shard's and
back. With a loop per connection, the bucket gate and the queues would need locks, and batches would
be split among the loops. One loop needs neither. Its cost is that an agent uses one core, so a large
host runs several agents and one shard's statement rate is bounded by one core.

## One Sync per batch

A Sync after each statement would isolate errors, but PostgreSQL then commits and writes to the
socket once per statement. With one Sync, an error skips the rest of the batch and undoes its writes.
The number of completed commands identifies the failing statement. Earlier reads keep their results,
and earlier writes replay as a batch of their own, so that a stream of failures cannot starve them.
A write that failed after other writes runs again alone: its unique violation may have come from a
row that no longer exists.

## Slow statements

PostgreSQL buffers a batch's output, so the agent cannot see which statement is slow.

| Option | Result |
|---|---|
| Send the unfinished reads again on another backend | Runs the slow statement several times; impossible for writes |
| Send a cancel request | Forks the postmaster, and can hit the commit |
| `statement_timeout` of 50 ms and `lock_timeout` of 2 ms on batch backends | Chosen. Both apply to each Execute message and not to the commit |

The statement then runs alone, and so do its later executions until one is fast. The cost is up to
50 ms of discarded work, which also delays the statements of that one batch.

## The catalog barrier

The first plan was to drain all statements before a schema change commits. That deadlocks: they may
be waiting for the change's own locks. Cancelling them instead would fail a migration tool's second
connection, which waits on an advisory lock throughout. So only batches are drained. Any other
statement is validated when it ends, before its commit, and is undone only if its text names a table
that changed.

## One way out of doubt

A lost backend may still be running, a commit may or may not have happened, and the server may have
returned with another disk. Repairing each case in place needs code that rarely runs. Instead any
unexpected loss closes the shard's runtime, and the next one fences the old backends and loads all
state, exactly as at start-up. The cost: terminating one backend aborts that shard's open
transactions.
