# Pacing statements of several rounds

## Problem

`long-tail` had no score. An INSERT commits its [claim](global-unique-keys.md) and then its row, and a lookup by order number reads both. Each round waited for its shard's
slot in the [interval](batch-pacing.md) of 15 ms, so the waits alone reach 28 ms at the 99th percentile (calculated).

## Options

| Option | Verdict |
|---|---|
| Halve the interval | Not built. It doubles the batches of the standard mix too |
| Send the second round at once | Not built. At 30,000 ops/s that adds 7,800 batches a second to 4,300 (calculated) |
| **A flag on each round, with a shorter deadline** | Chosen. A queue with such a request ignores its slot, and is due at its earliest deadline. Other queues are unchanged |
| Also pace sooner when most of a proxy's sessions are idle | Commit "Pace requests by their round count and the proxy's idle sessions". Removed |

A request gets the flag once its statement has had any result, so joins and OFFSET pages gain too. Claims and index pages set it from their first round.

## Measurements

64 shards on 16 cores of a quiet machine, 2 million orders, 32,000 ops/s of `long-tail`, trials of 5 s, three rounds. The first row is e7f40757, and alternated with the others. Those share one cluster
and have the idle session hint, except the last.

| Deadline of a round | `place_order` median, ms | Its p99, ms | `transfer` p99, ms | Shard CPU, µs |
|---|---|---|---|---|
| The slot | 29, 25, 33 | 45, 40, 190 | 28, 23, 181 | 188, 174, 185 |
| 7.5 ms | 19, 19, 19 | 34, 32, 32 | 26, 24, 24 | 191, 201, 200 |
| 5 ms | 21, 17, 18 | 208, 38, 33 | 214, 38, 30 | 211, 214, 223 |
| **3 ms** | 12, 16, 14 | 27, 37, 28 | 25, 46, 27 | 218, 231, 224 |
| 5 ms, without the hint | 16, 16, 17 | 72, 34, 31 | 70, 31, 27 | 207, 206, 218 |

The shortest deadline costs the shards a quarter more CPU time. The rows for the slot and for 5 ms directly followed a closed loop, and each has one stall.

**The hint was a wrong guess**, although [an earlier entry](batch-limit.md) named it as the next step. It let a statement count four times toward the cap on the interval. `marketplace` at 9,000 ops/s:

| Weight | `get_order` median, ms | `place_order` p99, ms | Shard CPU, µs |
|--:|---|---|---|
| **1** | 1, 2, 1 | 52, 47, 42 | 728, 745, 678 |
| 4 | 7, 7, 6 | 54, 54, 56 | 689, 719, 687 |
| 12 | 9, 9, 9 | 53, 55, 47 | 694, 705, 655 |

At that rate a shard gets under two batchable statements in 15 ms, so waiting shares almost nothing.

Without the hint and with 3 ms, the [score](second-release-performance.md) became 25,600 to 30,300. Each search failed at its next rate with a p99 of 28 to 49 ms.

## The tail at low rates

| Cause | Evidence, from single runs on a shared host | Change |
|---|---|---|
| The host's disk | At 15,000 ops/s a separate probe's `fdatasync` had a p99 of 24 ms, and an INSERT needs two. On the quiet machine, 20,000 ops/s had a p99 of 20 or 21 ms | None |
| The report | [Its scatter](report-class.md#a-quarter-of-the-cpus) | A queue |
| The proxies' collections | Each copied the 3 MB of sessions until their 15th: pauses of 5 to 8 ms for half a minute after connecting, and of 3 ms afterwards | Objects are promoted after two. The effect on the p99 was not timed alone |

`marketplace` still has such a tail. Of its 17 trials below 8,000 ops/s on the quiet machine, 16 had a worst p99 of 22 to 34 ms, whatever the rate, so its score is mostly chance.
A checkout waits for its claim's flush and for up to two more. Their share and the report's were not separated on that machine.

## Where PostgreSQL's time goes

Elapsed time by statement from `pg_stat_statements`, at 30,000 ops/s of `long-tail`, with the WAL in memory. One run; the total is about 4,700 ms a second.

| Statements | Share |
|---|--:|
| INSERT and UPDATE of orders, with the index trigger and the claim's check (5%) | 36% |
| Buyer pages and lookups | 19% |
| Merchant pages | 18% |
| Commit marks and transfers | 15% |
| The index feed | 7% |
| Claims | 6% |

One statement of merchant pages takes 10%. It reads 280 buffers for 7 rows, and is probably the status filter of the largest merchants, which [have no entries](global-index.md#the-largest-merchants).
