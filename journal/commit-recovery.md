# Commit recovery and cross-shard deadlocks

## Orphans

A proxy stores nothing, so the agent that holds a prepared transaction resolves it: after 3 s it asks
the decision shard to end the transaction and report whether the decision row exists. A shorter age is
safe but rolls back transactions of proxies that are only slow.

Each orphan is resolved on its own thread. In a shared loop, one unreachable decision shard would add
its 2 s timeout to every other orphan.

## Collecting decision rows

The collector lists decision rows, and one round (30 s) later lists the prepared transactions of all
shards and deletes the listed rows that none needs. It deletes nothing while any shard is silent.

A consequence that is easy to miss: **a missing decision row proves a rollback only to a shard that
still has the transaction prepared.** A proxy that lost the reply to its COMMIT and then paused may
ask after the agents have committed every part and collected the row. The proxy therefore trusts only
the answer "committed", and otherwise reports an unknown outcome.

`CommitSimulationTest` runs the production coordinator, resolver and collector over 3,000 seeded
schedules with lost and reordered messages and crashes. It finds no violation, and it finds partial
commits when either rule is broken: resolving without ending the transaction, or collecting while a
shard is unreachable.

That first simulation used a model of a shard. It now runs the agents' own code, together with fences and cuts: see
[one-round-commit.md](one-round-commit.md#simulation). [commit-cpu.md](commit-cpu.md) describes today's collector.

## Deadlocks

| Option | Verdict |
|---|---|
| A short `lock_timeout` | Also fails transactions that are only queued behind a hot row |
| Cycles in the union of the lock graphs | Misses cycles through the connection pool |
| Graph reduction with two kinds of wait | Chosen |

A lock wait needs all its blockers to end; a pool wait needs any one backend holder to end. A cycle
through a pool wait is therefore not a deadlock by itself. The detector removes every transaction that
can finish, and picks the youngest member of a strongly connected component of the rest that waits
for nothing outside itself.

There is no central detector, since the controller is not on the request path. An agent gathers the
graph only while it has a waiter of its own, and aborts only victims that wait on its shards. The
samples are not simultaneous, so a victim must be found in two consecutive rounds. A lock cycle
inside one shard is left to PostgreSQL, whose error leaves savepoints usable.
