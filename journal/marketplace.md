# What limits `marketplace`

## Problem

[At full size](full-size-with-timestamps.md), `marketplace` fell from 9,400 to 1,500 ops/s, and the target is 60,000. Commit 32eb72d9 once ran 28,000 on healthier VMs.

## Old against new

`benchmarks/wait-profile --shards 16 --orders 300000 --connections 1200 --warm-up 22 --duration 8 --faults none,quarter-speed`, on an otherwise idle 32-core host, in three alternating runs.
The 16 agents were still compiling, so the rates are low. No answer was wrong.

| | 32eb72d9 | 0a5ce3e3 |
|---|---|---|
| **No fault**, ops/s | 11,510; 13,800; 12,921 | 10,919; 11,821; 11,846 |
| `place_order` p99, s | 10.0, 11.7, 8.7 | 7.5, 9.9, 9.0 |
| Page fallbacks, and cuts, a second | 41 to 53; 37 to 44 | 21 to 27; under 1 |
| Requests that wait for the hottest row | Not counted | 262, 322, 315 |
| **One machine stopped for 15 ms of every 20**, ops/s | 10,286; 9,482; 8,732 | 8,180; 10,161; 8,105 |
| `place_order` p99, s | 5.2, 5.1, 5.5 | 9.7, 8.5, 9.7 |
| Merchant pages' p99, s | 2.2, 2.5, 2.2 | 5.5, 2.5, 4.9 |
| `53300` in 8 s | 0 | 913; 766; 1,868 |
| Requests that wait for a backend on that machine | Not counted | 660, 737, 725 |

The new medians are 9% and 14% lower, and the ranges overlap. **With the slow machine, the new code's p99 is about twice as high.** Neither cause was found. One host does not show the collapse.
The `53300` are probably those of the [limit on a slow shard's statements](slow-shard-share.md), which 32eb72d9 lacks: with the same fault on 4 shards at commit 7f32119b, every sampled error had its message.

## Where the full-size run's time went

From the hosts' monitors, as mean numbers of waiting requests. Shard 43 was the slowest: its VM lost 59% of its CPU time, and was idle for 5%. Its agent used 1.0 of the remaining 1.6 cores, of which the event loop took only 0.4; the rest was probably the JIT compilers.

| Seconds | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 45 |
|---|--:|--:|--:|--:|
| Shard 43, for a batch | 1,157 | 1,031 | 988 | 249 |
| Shard 43, for one of its 52 backends for transactions | 200 | 436 | 595 | 471 |
| Shard 43, replies held for page caches | 305 | 367 | 330 | 300 |
| Shard 6, for a row | 61 | 112 | 127 | 133 |
| The median shard, for its read timestamp or a cut | 2 | 1 | 20 | 49 |

1. **The slowest machine set the first rate.** It ran 1,100 to 1,800 statements a second against the median's 450 to 570, and the excess came from [pages](pages-under-overload.md).
2. **The collapse** began when the pages' fallbacks were refused and took cuts.
3. **A hot row already had a growing queue** at 9,400 ops/s, which ask for 21 updates a second of the hottest product. The p99 of `place_order` is the wait for that row, and for the backends of shard 43.

Without overload, 3% of the pages query all shards. That matches the filters and date ranges of the [largest merchants](global-index.md#the-largest-merchants), which have no entries (calculated, not traced).

## The roofline

The hottest product gets 1.3% of the orders, which are 17% of the operations. So the rate is at most 452 operations for each duration of its lock, and **60,000 ops/s allow 7.5 ms.**

| Under the lock | Round trips |
|---|--:|
| The UPDATE's reply to the proxy, and the decision's way back | 1 |
| PREPARE on the order's shard, with its flush | 1 |
| That shard's pending write to the agent with the merchant's entries or listing | 1 |

The VMs' median echo took 4 to 6 ms. Three round trips then allow 25,000 to 38,000 ops/s, and two allow 38,000 to 56,000, before any flush or CPU time. The mean counts, so a few slow VMs lower both.

## Options

| Option | Verdict |
|---|---|
| Send the pending write during PREPARE, as in commit 1d1f04a2 | 28.8 against 27.6 commits a second at 10 ms, and 14.2 against 15.3 at 20 ms, in one run each. It hides the flush, and not the round trip that [its entry](commit-hot-rows.md) expected |
| Send the pending write at the INSERT | Not built. The merchant's pages would wait for an open transaction |
| **Begin the index lag at the INSERT, and keep it until the transaction ends** | Chosen. A lag delays no page, and replaces the pending write |
| Skip the [reply wait](cluster-clock.md) of `UPDATE 1` | Not built. The reply reveals its predecessor's commit, and such waits averaged 1 ms on the VMs |
| Prepare the order before the lock | [Not exact](commit-hot-rows.md#knowing-that-a-row-is-contended) |

## Pinned lags

A page queries a lagging shard, whose fence then decides whether it sees the transaction. That is what a page already did for an overdue pending write.
So once the lag is delivered, a subscriber that watches only the index needs no pending write, and the commit itself sends it nothing. These still get one:

- a subscriber with a listing of that merchant, since a busy listing would otherwise cost queries for every page;
- all watchers, if the transaction wrote the table on several shards, since they must reject pages that could show a part of it;
- a transaction's ninth and later partitions, and those of a shard with 4,096 lags.

The price is that a merchant's pages query the shard for as long as the transaction is open, even if it rolls back. A deep OFFSET page of that merchant queries all shards for that time.

`PageIsolationTest` has checkouts whose other part becomes visible first. Without the wait for the lag's delivery it fails at try 11, and without the pin at try 1.
`bin/verify --skip-schema-changes` with 4 agents checked 808,425 operations through 34 faults and 32 moves, without a violation.
A script read a checkout's stock row and then its merchant's page while agents were paused. None of 12,437 pages was wrong, and 727 followed a commit that was not yet acknowledged.

Commit 18e91ecd delays every RPC reply, and switches the pins inside one running cluster. It had 8 agents on 10 CPUs of a host with a load average near 100. Three alternating runs:

| | Round trip, ms | Without | With |
|---|--:|---|---|
| 8 clients insert an order of a rare merchant and update one row: commits a second | 20 | 15.5, 14.7, 14.8 | 23.1, 21.8, 21.8 |
| The same | 4 | 54, 60, 50 | 73, 92, 79 |
| `marketplace` at 1,500 ops/s: `place_order` p50, ms | 10 | 103, 102, 120 | 81, **169**, 95 |
| Its `update_status` p50, ms | 10 | 46, 46, 55 | 38, **86**, 46 |
| Its pages' p50, ms | 10 | 22, 22, 24 | 22, **39**, 24 |
| Its change batches in 9 s, renewals included | 10 | 7,192; 7,357; 7,269 | 6,061; 6,038; 6,327 |
| Its pages' shard queries | 10 | 981, 969, 862 | 983, 939, 929 |

All classes were slow in the bold run, probably because of the host. No answer was wrong. An earlier series had wrong answers with and without pins, because it ran on tables to which the first experiment had added orders.

### An independent check

| Check | Result |
|---|---|
| 4 agents with standbys, and a table with two global indexes. Checkouts had savepoints, escrow, rollbacks, pauses of up to 3 s, and 1 or 12 merchants. Each page was compared with earlier and later reads of both parts, through SIGSTOP, killed nodes, switchovers, moves, an added shard and REINDEX | None of 289,367 pages was wrong, beside 16,380 commits. The last 41,485 had the shared cache for the same merchants' listings |
| The agents' heaps after each of those three runs | No subscriber had a lag left. A few transactions with pins remained; in the one heap dump they belonged to a closed runtime, which `CommitWitness` references |
| `marketplace` on newly loaded tables with 4 agents, under `slow-200`, `slow-600`, `quarter-speed` and `tenth-speed` | No wrong answer |
| The checkout property with about 12,000 other seeds | One page was older than an earlier one. A listing had shown an applied row before another caching agent had the lag of its local commit |

## What stands in the way

- **Two round trips remain**, and three for a merchant with a listing. The 80 busiest merchants get a third of the orders, so the mean is about 2.3, or 33,000 to 49,000 ops/s on those VMs (calculated). Only [escrow](escrow.md) removes this limit.
- The slowest machine's CPU time and backends limit a closed loop before that.
- One slow entry shard still prolongs the lags of all shards. Ending each lag at its own store was not built.
- [At full size](full-size-with-timestamps.md#the-third-run), it ran 30,000 ops/s with the pins and the changes to pages. The pins were not measured apart there.
