# REPEATABLE READ at a timestamp

## Problem

Each REPEATABLE READ transaction took a cut of all shards, which holds every commit until the slowest shard has answered. Beside one machine that was stopped for 200 ms of every 400,
five such transactions a second made the healthy shards' writes six times slower at p99. A rule spared transactions that had stayed on one shard 64 times, and failed the next one that did not.

A [read at a timestamp](constructed-snapshots.md) holds nothing, but a transaction differs from a statement. It cannot repeat itself at a later timestamp, and it may first use a shard hours later.

## Who chooses the timestamp

| Option | Verdict |
|---|---|
| The proxy, with a margin, as for statements | The first statement may write or wait for a lock, so it cannot be repeated when the margin was too small or the proxy's counter had frozen |
| The first statement's reply carries it | The other calls of a scatter would wait for that statement, and an error carries none |
| **A request to the first shard** | Chosen. It costs one round trip, and the timestamp is never too old for that shard. The reply waits until the timestamp has passed, so no later commit can fall below it |

## What keeps the other shards ready

| Option | Verdict |
|---|---|
| Every transaction asks every shard at once | 64 constructions for a transaction that uses two |
| Every shard always keeps its history | A frequently updated row would pay for it without any such transaction (see below) |
| **A lease on the history while a proxy has such transactions, and a retention after 100 ms** | Chosen. A retention takes a real snapshot and pins a holder. Its file is written only if the transaction uses the shard |

The proxy keeps one request open on each shard, which the agent answers at once when it drains or loses its clock. A lease that only expires would not do: a transaction that began
without knowing of a restart would get `40001`, where the cut had waited for it. Without a lease on a restarting shard, the transaction takes a cut as before. Cuts are still shared for that reason,
since all sessions poll during a failover.

A silent host ends no request, so a transaction that begins before the proxy notices the silence gets `40001` on that shard after the failover. `RestartErrorsTest` found this. Only a wait for
every shard could prevent it, so that is done only where the first query uses no shard. A new primary could serve timestamps above its ceiling, but that is up to 250 ms ahead, which is most of the gap.

The history is 750 ms old under a lease, which tolerates a stall of 650 ms. A transaction ignores the horizon that DDL raises, as PostgreSQL's does. It notices a move only in the moved buckets,
and filters foreign rows otherwise. Two kinds of commit cannot be hidden, and end the history: a shard's join, and a prepared part of an earlier epoch, whose ID the agent lacks.

Retained snapshots are keyed by their timestamp, so any proxy can import one by that number.

## The length of the file

A file lists every commit between its timestamp and its base, and PostgreSQL accepts as many as it can run transactions: 222 with the old settings. At 2,000 commits a second that is 110 ms.

| Cause | Answer |
|---|---|
| The request arrives late | Under a lease, the holders save a base whenever a quarter of that count has committed. The file uses the oldest base that has all commits up to the timestamp |
| A prepared part commits late, below the timestamp | The base must follow it. `max_prepared_transactions` is now 1,000 higher, which covers 600 ms at that rate. Adding 900 took 42 MB of shared memory on 15.18, 29 MB of it resident |

Not built:

- **Lowering xmax** to that of an earlier real snapshot would remove the limit, and only hides more. It was rejected to keep the rule that a file has its base's xmax, which the fault experiments had tested.
- **Skipping a prepared part on other rows.** The transaction would not wait for a slow shard's commits, but a later scan of that table would get `40001`.
- **Running its reads outside a transaction,** in batches. They would hold no table lock, so TRUNCATE could empty a table between two reads.

## Measurements

MEASUREMENTS

## Tests

- `RepeatableReadTest` uses pools of 20 connections, and one shard's transaction IDs wrap around under open snapshots. It ends with `amcheck`. VERSIONS
- It found that [a SERIALIZABLE transaction missed rows](bugs/serializable-import-beside-index-build.md) beside CREATE INDEX CONCURRENTLY. Cuts and constructed snapshots did not.
- The cluster simulation pauses read-only transactions for up to 2 s, and its files hold 24 IDs. MUTATIONS
- `bin/verify` on four shards, with kills, stops, pauses, clock faults, partitions, moves and resizing, checked 578,480 operations under 36 faults with no violation.
  Of its REPEATABLE READ transactions, 385 succeeded and 19 got `40001`. It now leaves some of them idle for up to 2 s.
