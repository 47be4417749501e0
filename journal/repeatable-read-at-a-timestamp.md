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

## A stalled proxy

A proxy that stalled within 100 ms of a snapshot asked the other shards too late. A cut had reached all shards before the first result, so this was a regression.
Sixteen read-only clients beside six writers, with one of two proxies stopped after every second, in runs of 8 s. Each cell has the transactions with `40001`, and all:

| Stop | Cuts (c59aa665) | Without a relay | With `RetentionRelay` |
|---|--:|--:|--:|
| 0.5 s | 0 of 389 | 0 of 391 | 0 of 341 |
| 0.9 s | 0 of 304 | 4 of 373 | 0 of 367 |
| 2 s | 0 of 322 | 3 of 276 | 0 of 272 |

| Option | Verdict |
|---|---|
| A longer history | Every hot row pays for it, and a longer stall still fails |
| Shards keep their history while a proxy's heartbeat is overdue | Every event loop would send several messages a second to every shard |
| **The first shard relays the timestamp after 300 ms, unless the proxy has confirmed its own requests** | Chosen. It costs one more message for a transaction that lasts 100 ms. The others keep a relayed timestamp for 3 s, and the relay repeats each second |

A stalled agent is still worse than with cuts. With three stops of 2 s in each run, on an overloaded host, cuts had 0 to 7 failures in five runs, and timestamps had 1 to 62 in eight.
The agent can resume without a clock, which raises its horizon above the waiting timestamps. And a snapshot that omits the rows of an unreachable decision shard is now taken at once, so retries fail faster.
Such a statement could instead wait for the decision, since the snapshot is right unless the part commits below its timestamp. That is not built.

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

One host with 32 CPUs, three alternating runs of c59aa665 (cuts) and 24b69850, which has other changes too. Each cell has the three runs in order.

`benchmarks/slow-machine --rate 20000 slow-200+repeatable-read`, without merchant pages, on 16 CPUs. No transaction failed, and no answer was wrong.

| | Cuts | Timestamps |
|---|---|---|
| Healthy shards' writes, p99 in the fault ÷ baseline | 5.1, 8.9, 10.1 | 1.2, 0.9, 0.8 |
| The same for point reads | 1.8, 2.1, 2.7 | 1.3, 1.1, 1.5 |
| Cuts a second | 5.1, 4.0, 4.8 | 0, 0, 0 |
| Mean latency of the transactions, of which a quarter use the slow shard, ms | 140, 126, 104 | 72, 62, 44 |

`benchmarks/snapshot-costs` with runs of 3 s, in transactions a second. It used the other 16 CPUs while that cluster was loading, so the disk was shared.

| | Cuts | Timestamps |
|---|---|---|
| Two point reads, 32 clients | 2,880, 3,387, 3,955 | 5,656, 6,500, 7,007 |
| The same, 1 client | 214, 236, 353 | 539, 452, 428 |
| A read and an update of one key, 32 clients | 3,843, 4,155, 4,591 | **2,977, 3,340, 3,935** |
| The same, 1 client | 278, 288, 159 | 190, 191, 204 |
| 16 clients update one row | 6,401, 5,582, 7,430 | 6,859, 6,880, 6,707 |
| The same beside 20 scatter reads a second | 6,368, 5,635, 6,731 | **4,900, 4,866, 4,846** |
| The same beside 20 REPEATABLE READ transactions a second | 5,659, 6,356, 7,053 | **3,794, 4,526, 4,704** |

The bold rows are losses. A transaction on one key now pays for a snapshot, which the deleted rule had spared it. A row that is updated as fast as possible loses 29% while a holder is open, and a third or more under a lease,
because its old versions cannot be pruned.

Two changes were measured by themselves only on an overloaded host, with one run each:

| Change | Before | After |
|---|--:|--:|
| Timestamps without a commit between them share one file: two point reads, 32 clients (cuts had 8,400) | 3,400 | 13,300 |
| A hot key shortens the history from 250 ms to as little as 20 ms: the hot row's rate beside scatter reads ÷ its rate alone | 0.81, 0.60 | 0.79 |

The tables above include the second (7753f5c5), which was later removed. Switched on and off in one cluster of a busy host, beside 50 scatter reads a second, it changed a hot row's rate of transactions
from 1,145 to 1,117 a second (13 pairs of 3 s, between 227 and 1,840). That of its autocommit updates went from 7,840 to 7,880 (11 pairs of 6 s). A much faster row might gain. The cost was certain: a long statement of several rounds could run twice.

## Tests

- `RepeatableReadTest` uses pools of 20 connections, and one shard's transaction IDs wrap around under open snapshots. It ends with `amcheck`. It passes on PostgreSQL 15.18, 16.14, 17.10 and 18.6.
- It found that [a SERIALIZABLE transaction missed rows](bugs/serializable-import-beside-index-build.md) beside CREATE INDEX CONCURRENTLY. Cuts and constructed snapshots did not.
- The cluster simulation pauses read-only transactions for up to 2 s, and its files hold 24 IDs. It fails in seed 4 if every saved base counts as complete, and in seed 22 if files are shared across an undecided part.
  Its 80 seeds miss the removal of two rules about late parts, which `LatePartTest` therefore checks. No test removes the wait for the timestamp to pass.
- `bin/verify` on four shards, with kills, stops, pauses, clock faults, partitions, moves and resizing, checked 578,480 operations under 36 faults with no violation.
  Of its REPEATABLE READ transactions, 385 succeeded and 19 got `40001`. It now leaves some of them idle for up to 2 s.
