# The commit record's latency, and the one-host rate

Unless stated otherwise, figures are single runs of the standard mix with 384 connections, on 16 or 24 shards and 6 CPUs of a busy host.

## The regression that was reported

Between c59aa665 and 8a2ded4e, the transfers' p99 rose from 40-45 to 52-59 ms on 16 cores, and the agent's CPU time rose in `hot-stock` and `small-pool`. **No defect was found, and the cause is not proven.**

On 16 shards, the newer code served 46,300 to 55,600 ops/s against 37,900 to 41,900, and the transfers' p99 was 35 to 46 ms against 39 to 52. Three of the eleven runs had disk stalls and are left out.
Reads took 6 to 7 ms instead of 9 to 10, since they are [answered before the batch commits](statement-cost.md#reads-before-the-commit).

A transfer waits for a CPU about twenty times, so its latency follows the host's utilization. A closed loop whose reads return sooner raises that, which would explain the p99. With fixed intervals, in two rounds:

| Interval, ms | ops/s | Utilization | Transfers' median, ms | PostgreSQL, µs |
|--:|---|--:|---|---|
| 15 | 37,600; 41,300 | 79% | 12; 7 | 50; 47 |
| 10 | 39,100; 42,400 | 90% | 23; 17 | 52; 55 |
| 7 | 42,800; 37,800 | 89% | 25; 39 | 58; 67 |
| 3 | 38,000; 44,200 | 93% | 40; 28 | 72; 62 |

The first guess was that the pacer alone holds the standard mix at 71,000 ops/s, which is 1,024 connections every 14 ms. Commit c5a5da52 lets proxies report how many of their sessions wait, to shorten the interval
for a closed loop. The table shows that smaller batches use what that gains, so it was reverted.

## Changes

| Change | Gain by itself |
|---|---|
| The commit log's thread has a time slice of 100 µs, so that it preempts backends | A write waits 0.7 and 0.8 ms for its record instead of 1.2 and 1.1, in alternating runs |
| The record is flushed while the page caches acknowledge the commit, instead of afterwards | The shorter of the two waits, with a shared page cache. Not measured |
| On a busy host with several agent loops, none polls, since other loops' backends use its CPU | See below |

The first and the third together (13acfe94), against 01462cb1, on 16 otherwise idle cores with 64 shards and 1 million orders. The three alternating runs had only 14 s of warm-up. **Every range overlaps.**

| Workload | ops/s before | After | Agent's µs before | After |
|---|---|---|---|---|
| Standard | 43,046; 66,221; 69,204 | 57,563; 74,433; 66,773 | 69; 40; 40 | 49; 38; 41 |
| `hot-stock` | 13,624; 13,789; 14,018 | 13,505; 14,112; 13,284 | 227; 214; 215 | 209; 206; 228 |
| `small-pool` | 27,657; 29,194; 31,597 | 28,386; 26,051; 27,734 | 114; 103; 96 | 99; 112; 105 |

So polling was a wrong guess for the agent's CPU time, and the third change was reverted. The fall of `checkout` lies inside the ranges of the original runs.

## What stands in the way

Shares of the samples of the standard mix, in `perf` and async-profiler:

| Process | Share |
|---|---|
| PostgreSQL | Flushes about 13%, and the bookkeeping statement about 10% |
| Agent | System calls 19%, merchant pages 7%, decoding requests 8%. No method has over 3% |
| Proxy | System calls 33%, of which 22 points send the reply to the client. No method has over 3% |

The target of 1.25 needs about 160 µs for each operation, instead of 196. Without any bookkeeping it would be 188, and with free proxies 154.

## The hot row of `marketplace`

Its busiest product gets 1.3% of the orders, or 63 a second at 28,000 ops/s, so its lock lasts 16 ms (calculated). Under it are six network messages in series: the UPDATE's reply, PREPARE, the pending writes to
the caching agent, its acknowledgement, PREPARE's reply and the decision. At 3.5 ms a round trip they take 10.5 ms, and 60,000 ops/s allows 7.4. Only preparing the other parts
[before the lock](commit-hot-rows.md#knowing-that-a-row-is-contended) or an escrow column removes enough of them. Nothing was changed.
