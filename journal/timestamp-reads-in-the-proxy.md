# Reads at a timestamp in the proxy

## Problem

An agent can serve a read at a timestamp T without holding a commit. The proxy must choose T, choose the statements that use it, and fall back.

## Which statements

`TimestampRead` decides at the first call that selects rows. Operators that will write say so first, through `runAtomically`, `makeWritesUndoable` or `expectWrite`.

| Option | Result |
|---|---|
| T for every call | Rejected. One shard's current state needs no validation, and can join a batch even on busy rows |
| T only in place of a cut | Rejected. A query of a busy table would still run twice |
| **T if the first call is a scatter or replaces a declined page, and in place of a cut otherwise** | Chosen. Pages keep the cache on their first attempts |
| T at once in a transaction that has written other tables | Rejected. The read would leave the transaction's backends, and could queue behind DDL that waits for that transaction. It uses T only in place of a cut |
| Read the claims of a global unique key at T | Not built. A claim of the current state can name a row that lacks the key at T, so a lookup within such a statement asks all shards |
| Validate a later write against reads at T | Not built. A call that cannot read at T rejects the attempt before it is sent, and the next attempt validates |

A refusal is a `RetryReason` of the [statement executor](statement-executor.md). Three immediate attempts were too few, because a horizon can lie 10 ms ahead, so the delays now double from 2 ms for a second.
A shard without a clock or snapshots answers with a reason of its own. The statement then falls back at once, and its event loop skips that shard for 20 ms, doubling to 5 s.

A later round can come after the shards' history has ended. Retaining every timestamp after 100 ms would add two messages for each shard to every scatter of an overloaded cluster.
So only plans with several steps ask for that, and any statement after a refusal in a later round.

## Which timestamp

The proxy's `latest` is above every acknowledged commit, unless its counter has frozen. Asking an agent first would cost a round trip. So each reply carries the agent's `latest` at the call's arrival,
and a round stands once one of them is at most T. Otherwise the statement repeats at the lowest of them, which then needs no proof. Without this confirmation, a frozen counter gave a stale read in the simulation's 29th seed.

A round in which no shard has hidden a commit needs no proof either, since it shows everything. Each statement therefore has its own margin, which falls to 0 while its rows are quiet.

A sum over 8 shards beside 8 writers, on an overloaded host, in single runs of 4 s. Each cell has the figure for 1 and for 16 readers:

| Margin | Executions per statement | Read, ms | Write, ms |
|---|--:|--:|--:|
| 0 | 1.68, 1.85 | 3.2, 16.4 | 1.4, 2.5 |
| 0.5 ms | 1.00, 1.00 | 2.4, 8.9 | 1.7, 2.4 |
| 2 ms | 1.00, 1.00 | 6.9, 17.6 | 2.5, 4.6 |
| Rises at once to the last delay, and falls by 1/16 | 1.01, 1.03 | 4.0, 9.2 | 2.0, 2.3 |
| **At least 0.5 ms; rises by half after a repetition, and falls by 1/64** | 1.00, 1.01 | 2.2, 13.8 | 1.4, 4.0 |

The first guess was that a margin should lean to the high side. But every slow call then delayed the next reads, and a fixed 0.5 ms would repeat every read on a slower network. The times are noisy; the counts are not.

## Quiet partitions

A constructed snapshot costs about 0.5 ms of CPU time on each shard, and the read runs outside a batch. A merchant's total took 5,000 µs of CPU time beside writes, and 470 µs without,
although hardly any write concerned that merchant. The page cache already learns the partitions of every commit, but only once it has ended. So the agent runs the read in a batch, waits for
the later commits as the reply would anyway, and repeats the read on a snapshot only if one has changed its partition. The planner declares the partition of any query of one table.

| Beside as many writes; the host was busier before | Shard reads from a snapshot, before | After |
|---|--:|--:|
| A merchant's total | 74% | 12% |
| OFFSET pages of the five largest merchants | 71% | 21% |

Attaching partitions to the timestamp history would avoid the wait, but a batch's rows are decoded only after its commit.

## What was deleted

The hints, by which 32 executions started with a cut, and the [brief holds](short-reads-on-cuts.md). Neither applied to statements that write. Hints did apply to reads without a clock, which now run two or three times on a busy table.

`ReadValidator` had 850 lines and 43 fields. `StepKind` now names what the planner has declared about a call, `StepClassifier` decides what it must agree with, `ReadSet` has the rows, `StatementCut` the cut,
and `RetryNeeds` what passes between attempts. The design review expected 1,500 lines to go, and none has: statements that write still need validation, anchors and held cuts, because
a transaction that has written cannot import a snapshot.

## Measurements

Commit c59aa665 against df413534, which also has other changes. Three alternating runs on 32 idle CPUs; the two benchmarks ran at the same time on separate CPUs and one disk.

`benchmarks/slow-machine --ceiling-seconds 15 --fault-seconds 10 slow-200+aggregates`, without merchant pages. Healthy shards, with the fault over without:

| | c59aa665 | df413534 |
|---|--:|--:|
| Writes, p99 | 8.2, 11.1, 9.1 | 2.2, 2.0, 1.4 |
| Writes, p90 | 4.6, 10.5, 8.7 | 1.4, 1.4, 1.2 |
| Lookups, p99 | 1.9, 3.4, 3.7 | 2.5, 2.5, 2.0 |
| Cuts per second | 5.4, 5.1, 4.3 | 0 |

The target is 1.5. The p99 of writes is 20 to 38 ms, far below one stop of 200 ms, and lookups rise as much. So the rest is probably the slow machine's backlog, which runs on the same CPUs. `slow-200` alone would show that, and was not run.

`benchmarks/listings --seconds 4`, in statements per second. `pgbench` aborted in one run of c59aa665.

| Mix | c59aa665 | df413534 | One PostgreSQL, median |
|---|--:|--:|--:|
| `listings` | 3,835, 3,952 | 5,644, 4,472, 5,195 | 15,100 |
| `offset` | 861, 749 | 1,210, 853, 1,014 | 4,560 |
| `total` | 1,849, 1,249 | 3,500, 2,261, 3,163 | 23,100 |
| `key_list` | 5,306, 3,668 | 4,490, 2,808, 4,497 | 12,500 |
| `scatter_update` | 1,334, 1,020 | 639, 467, 373 | 23,400 |

`scatter_update` reads at no timestamp, and the cause of its loss is not known. Half of its cuts, in both commits, were taken for a query and then rejected by the write that came instead. A later commit omits those.
Three alternating runs of 6 s after that commit, on an overloaded host, with 8 shards and 64 connections:

| | c59aa665 | Without those cuts |
|---|--:|--:|
| Cuts for each scatter UPDATE | 0.54, 0.55, 0.53 | 0.07, 0.09, 0.09 |
| Shard statements for each scatter UPDATE, with one point write | 22.4, 22.6, 22.2 | 19.9, 19.4, 20.5 |
| Statements per second | 1,384, 1,409, 1,719 | 4,172, 3,602, 3,716 |

`standard`, `checkout` and `long-tail` took no cut in 25 s each, on 4 to 6 shards with the shared page cache. The first and the last included a `shard add`.

## What stands in the way

`listings` is at 0.34 of one PostgreSQL, and the target is 0.6. Consistency is no longer its cost: 82% of its reads at a timestamp come from batches.

- A page with a new range or filter queries all 8 shards, for about 750 µs of CPU time. Only a global index avoids that.
- An OFFSET page fetches a window of about 118 whole rows from each shard, to return 20. Windows of keys, and a second round for the rows, were not tried.
- A read of busy rows constructs a snapshot of its own. Concurrent reads could share one, if they shared a timestamp.

## Tests

- `TimestampReadTest` runs one query of each plan beside transfers, until 30 in a row take no cut. `CutFallbackTest` runs the same without a time source, until they have taken cuts.
- `PartitionTimestampTest` reads after each kind of write. Its seven cases fail if the agent ignores the later commits.
- In half of the seeds of the [cluster simulation](cluster-simulation.md), some shards construct no snapshots, and a quarter have no clock. It has no partitions.
