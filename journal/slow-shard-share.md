# A slow shard's share of a pool

## Problem

With one of eight machines stopped for 200 ms of every 400, a pool of 256 connections was full of that shard's requests within 100 ms of each stop.
The healthy shards' p99 rose 65 to 76 times, and goodput fell to 77%. With 3,256 connections the same fault must reject nothing.

## What is a pool

| Unit | Verdict |
|---|---|
| All sessions of a proxy | In the benchmark the small pool is 256 of about 1,950 sessions, most of them idle. Any share that protects it would reject in the large pool |
| The sessions of one event loop | The same, with more variance |
| **Client host, user and `application_name` at login** | Processes that share all three count as one larger pool, which errs towards queueing |

The name is read at login, because some applications change it for each request. pgjdbc sets it later unless `assumeMinServerVersion` is given; its pools are then
told apart by host and user only. `bench run` now names itself by its process ID, since the benchmark's seven generators share one host and user.

Half of a pool may wait, or all but 128 sessions of a large one. A pool that needs only the slow shard gains nothing from rejections, so it gets none.

## When a shard has stayed slow

The controller's verdict takes 3 to 5 s, which is a third of the benchmark's window, and a p99 tolerates about 120 ms of it. A proxy therefore also
acts on a second stall that soon follows a first. That is weak evidence on a saturated host, so it needs a pool with 32 waiters, a connection older than 5 s,
and three quarters of the agents prompt. A stall is the round trip of a probe, not of a statement, so a hot row is none. The first stop always fills the pool.

## A standing queue

At `tenth-speed` the pool's share did not help pages. The large pool may have 2,870 waiters, so the slow shard's queue stayed 3 s long. The agent's own
rule rejected only 2 statements a second. Pages needed that shard for their refills, timed out after 2 s, and started again.

`StandingQueueLimit` therefore limits the requests in flight to a listed machine to what it completes in 200 ms, once most have been late for 2 s.

## Rejections that were wrong

| Case | Cause | Rule |
|---|---|---|
| A transaction that had only read, such as a dump, got `53300` in the middle. So did DDL, COPY and the holder of an advisory lock | Only a write exempted a session | All four are exempt. A transaction's first statement can still be rejected, which keeps most of the share |
| Writes that waited 800 ms for a row counted as a standing queue, so a listed machine rejected statements for any row | The limit looked at latency alone | Half of the reads must be late too. A load of writes alone is left to the agent's own limit |
| A proxy whose counter had frozen for longer than `statement_timeout` got `57014` at once | Its deadline in cluster time was already past | It sends the request again unless its own timer has expired. Requests in a transaction cannot be repeated, so they carry no deadline |

The pool's share still counts lock waits on a listed machine. A probe cannot tell them from a slow disk; the agent would have to report its wait reasons.

## Results

Each row is one run of `benchmarks/slow-machine` with 8 shards. Latencies are in ms, with the fault over without. No answer was wrong, and no request for a healthy shard failed.

Commit `8e692fe7`, three clusters at a time on 10 or 11 CPUs each of an otherwise idle host, after 25 s of warm-up, which left the baselines high:

| Scenario | Offered ops/s | Healthy shards, p99 | Goodput | Rejected |
|---|--:|---|--:|--:|
| `slow-200+small-pool` | 6,476 | 87/66 | 98% | 328 |
| The same, with the busiest cache on the slow machine | 7,094 | 367/82 | 101% | 305 |
| `slow-200`, `slow-200+shard-add`, `rotating-200`, and with 5 merchants | 4,811 to 10,724 | | 100% | 0 |

That commit also handed the listings over, which [cost more than it gained](slow-caching-agent.md#handover).

`tenth-speed` for 25 s at 5,000 ops/s, with the busiest cache on the slow machine, on a host with a load average of 55 to 80:

| | Slow shard p50 | Pages p50, p90, p99 | Healthy shards, p99 | Goodput | Rejected |
|---|--:|---|---|--:|--:|
| The pool's share alone | 1,655 | 4,047; 12,911; 17,564 | 553/27 | 97% | 3,189 |
| With the limit on a standing queue | 52 | 8; 143; 3,408 | 113/27 | 97% | 3,955 |

Commit `084819b5` had three runs in the three-cluster set-up, with the default window of 12 s. Only the third had its CPUs to itself; in the first two they waited for the host for
over 600 s in all. In the second, one cluster was overloaded before its fault (8,913/4,358) and two gave no result. The one run of the older code was overloaded too, and is no comparison.

| Scenario | Run | Healthy shards, p99 | Writes, p99 | Pages, p99 | Goodput | Rejected, all for the slow shard or pages |
|---|--:|---|---|---|--:|--:|
| `slow-200+small-pool`, 9,000 ops/s | 1 | 147/94 | 51/61 | 227/52 | 98% | 2,544 |
| | 3 | 84/62 | 41/37 | 217/28 | 98% | 2,296 |
| `tenth-speed`, busiest cache, 6,000 ops/s | 1 | 152/30 | 209/28 | 6,783/23 | 93% | 3,408 |
| | 3 | 131/31 | 189/25 | 6,619/35 | 91% | 3,863 |
| `slow-200`, 5 merchants, busiest cache, 9,000 ops/s | 1 | 230/252 | 79/87 | 299/76 | 99% | 0 |
| | 3 | 182/143 | 68/68 | 258/72 | 100% | 0 |

The baselines are several times those of a warm cluster on more CPUs, which flatters the ratios. At `tenth-speed` the verdict and the two late windows take half of the 12 s.
