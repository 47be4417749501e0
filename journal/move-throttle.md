# Pacing bucket moves

## Problem

Two targets pull in opposite directions: a full-size bucket must move at 100,000 rows a second, and a
rebalance at 70% of the score must keep p99 under 25 ms. Every attempt used three copy streams, which missed
both: 90,192 rows a second, and a p99 of 1.5 s with a fixed stream count on a busy host.

Figures are single runs on 8-core VMs whose speed differs by up to a factor of 1.8, unless stated otherwise.

## Choice of the signal

| Signal | Verdict |
|---|---|
| A fixed row rate (`moves throttle`) | Kept for operators, but no default suits both an idle and a busy host |
| Statement latency in the agent | Not built: a disk-bound shard is always slow, so its moves would always crawl |
| A low scheduling priority for the import's backends | Not built: they hold buffer and WAL locks that clients need |
| CPU utilization of the source's and the target's host | Chosen, as `CopyBudget` |

A saturated agent still gets a quarter of one stream, and runs one attempt at a time. Many slow attempts
would each retain WAL, and then decode it at the same moment. The budget does not see a saturated disk.

## Copy rate

`benchmarks/move-bucket --rows 5000000`, with source, target and clients on one VM.

| Variant | Rows/s |
|---|--:|
| Three streams | 87,113 |
| Up to six, CPU target 70%; the first run is on the same VM as above | 138,422 and 115,470 |
| Also asynchronous commits and completion in any order, no CPU target | 138,513 |
| The same with the default target of 60% | 97,668 |

The six backends were 57% busy, and the guess was that they waited for each other's commits. The third row
shows no gain from removing that wait. The profile is flat: B-tree comparisons lead with 8% of all samples, and
first-touch page faults take as much. With the target on its own VM, the default moved 39 million rows at
130,694 a second, at a steady rate and with the target at 61% utilization.

## Latency

`benchmarks/rebalance`, p99 in milliseconds of `get_order` and `transfer`.

| Variant | Shards, ops/s | Steady | Rebalancing |
|---|---|--:|--:|
| No CPU target | 16, 10,500 | 15, 40 | 1,492, 1,540 |
| Target 70% | 16, 10,500 | 9, 26 | 31, 65 |
| Target 60%, deletions in the budget, slower status polls | 16, 10,500 | 8, 23 | 39, 77 |
| The same under a system-wide profiler | 16, 10,500 | 8, 24 | 225, 285 |
| The same at 70% of a measured score, two VMs | 8, 10,900 | 6, 20 and 6, 17 | 43, 77 and 40, 70 |
| Target 0%, so always the minimum | 8, 10,900 | | 100, 135 |
| No speculative compilation (`-XX:PerMethodTrapLimit=0`) | 8, 10,900 | | 131, 178 |
| Agent without the optimizing compiler | 8, 10,900 | | 50, 81 |

The budget removes the collapse, and a smaller one gains nothing more. PostgreSQL's log of statements over 6 ms
had almost only copies and commits, and its CPU use fell during the moves. The agent's rose from 0.8 to 1.1 cores,
and JIT compilers rose from 0.6% to 6% of the host.

Reading the agent's code then found a cause that no throttle can fix: a cached listing's key included every shard's
buckets, so **each cutover emptied the page cache**. `PageCache.regroupListing` now keeps the unchanged shards' rows.

With that change, 16 idle cores with 64 shards at 38,500 ops/s had a p99 of 16 ms steady and 412 ms while rebalancing
(`3cf6713`); there is no run without it on that host. The peak came in seconds 5 to 12. Joining shards also emptied every
cache, because storing the catalog counted as a write to all tables. `89acf4f` fixes that.

## First events

At 35,000 ops/s on 64 shards, two joins and then three single moves gave these highest p99 of a second: 259 and 48 ms, then 214, 45 and
65 ms. The deoptimization log shows dozens of discarded methods in agents and proxies at the first of each, and few afterwards. Among them
are `CatalogBarrier.isRaised` and `PageCache.findListing`, which are inlined into most of the request path.

| Options, one run each on a busy host | First join, ms | First move, ms |
|---|--:|--:|
| Defaults | 124 | 315 |
| No speculation | 113 | 230 |
| Less inlining | 175 | 98 |

Neither removes the peaks, so code that runs for the first time probably matters too. Both [slow the event loops](cold-caches.md#compilation),
and neither was adopted.
