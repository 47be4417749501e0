# Batch pacing and scheduling

All runs use the main job without merchant pages, on 64 shards of an AMD EPYC virtual machine. CPU
is in microseconds per operation.

## Problem

On 32 cores, throughput stopped near 70,000 operations a second with 35% of the CPU idle or waiting
for I/O, and 2.4 context switches per operation. That is about 1,100 statements a second per shard,
so few are queued together and most pay for waking a backend with cold caches. The kernel took 34%
of the shards' CPU, and `send` was the largest cost of the agent, at 24%.

## Changes

1. **Pacing.** A busy agent spaces each shard's batches by up to 6 ms.
2. **Reads in write batches.** While paced, one wake-up serves both. Reads run first, so they see no
   uncommitted write, and they leave a queue whose commits are slow.
3. **Polling.** A paced event loop reads its sockets every 5% of the interval.
4. **A session for each JVM.** `/proc/PID/autogroup` showed all Java nodes in one scheduler group,
   while every backend calls `setsid` and has its own. All event loops together had the weight of one
   backend.
5. **`SCHED_BATCH` for the shards,** so that a woken backend does not preempt the agent that woke it.

## Each change removed alone

16 cores, 4 million orders, 2 agents, closed loop with 512 connections, 16 s of warm-up and 5 s
measured. **One run each, in this order, and not alternated.** A further run that differed only in
[planner costs](shard-planning.md) reached 64,323, so differences under about 15% prove nothing.

| Variant | ops/s | `get_order` p99, ms | `transfer` p99, ms | Agent CPU | Shard CPU |
|---|--:|--:|--:|--:|--:|
| Defaults | 54,827 | 22 | 49 | 30 | 100 |
| Without 4 and 5 (commit 4b2dc50) | 46,733 | 47 | 173 | 26 | 146 |
| `shard_batch_scheduling=false` | 49,095 | 23 | 54 | 32 | 113 |
| `batch_poll_percent=0` | 55,003 | 28 | 97 | 27 | 116 |
| `batch_max_interval_micros=0`, which removes 1 to 3 | 42,142 | 30 | 84 | 38 | 145 |
| `batch_reads_with_writes=false` | 53,791 | 24 | 66 | 28 | 114 |
| Huge pages, serial collector, 128 MB young generation (not adopted) | 61,722 | 18 | 36 | 23 | 91 |
| 4 agents (not adopted) | 49,768 | 30 | 75 | 47 | 123 |
| `batch_target_cpu_percent=80` (not adopted) | 55,288 | 23 | 49 | 28 | 104 |
| Defaults again | 57,826 | 23 | 68 | 25 | 106 |

Pacing gains about 30%, and 4 with 5 about 20% and half of the tail. Changes 2, 3 and 5 lowered the
shards' CPU in these runs, but by less than the noise. The cost of pacing is a median of 6 to 7 ms at
45,000 operations a second.

## What failed

- **The first pacer watched only CPU use, with a target of 70%.** With intervals of 0, 4 and 8 ms it
  gave 63,149, 71,575 and 64,362 operations a second. The host was 60% busy and the agents used about
  66% of a core each, so it hardly engaged. It now counts the loop's wait for a CPU, with a target of 50%.
- **Counting all pending requests as load.** The interval is capped by the number of statements in
  progress, so that a lone client on a busy host is not paced. With 200 requests stuck on a paused
  shard, a client of another shard went from 2.1 to 12.9 ms for two statements. Only requests younger
  than 50 ms count now, and the same test gave 3.1 ms before the pause, 2.0 during and 2.2 after.
- **Open-loop trials with 3 s of warm-up** mostly measured the backlog from opening 2,048 connections.
  The two that kept up, at 45,000 a second, had a `transfer` p99 of 31 and 43 ms.

## Roofline

| Process | Estimate from warm, fully batched statements | Measured | Cause of the rest |
|---|--:|--:|---|
| Shards | 56 | 100 to 106 | By calculation about 6 statements per wake-up instead of 16, and 64 servers share one cache. In a paced profile of reads, buffer lookups, page pruning and B-tree comparisons led the user time, and the kernel took 23% |
| Agent | 20 | 25 to 30 | System calls, which are 30% of its profile |

Batch size is rate × interval ÷ shards, so the 25 ms limit bounds it. Set-oriented statements were
not built: at this size a batch holds about two statements of one shape. `transfer` limits the score,
because its five round trips and three commits are sequential and unbatched. A quarter of the CPU
was still idle at 45,000 a second. These two are the remaining headroom.

## Later changes

Change 3 was [removed](tail-latency.md), and the idle quarter was a [scheduling effect](cpu-affinity.md). With
those delays gone, the 25 ms limit left room for a longer interval. One 5-second trial each of the whole main job at
50,000 operations a second:

| Interval | Shard CPU | `get_order` p50 / p99, ms | `merchant_page` p99, ms | `transfer` p99, ms |
|---|--:|--:|--:|--:|
| 9 ms | 126 | 8.2 / 19.6 | 24.9 | 41.3 |
| **13 ms** | 110 | 10.0 / 27.8 | 31.6 | 31.3 |
| 17 ms | 108 | 12.4 / 22.9 | 30.7 | 25.8 |

The limit by statements in progress went from 60 µs each to 120 µs each beyond the first 16. By calculation the
old one held an open loop of 25,000 a second at a 3 ms interval; a trial with four agents used 469 µs per
operation there. A shard that receives 20 statements sooner gets a shorter interval, so that hosts with few
shards keep their latency.

That limit holds closed loops of 100 to 300 connections near 30,000 operations a second. With 55 µs, the medians of three trials on a busy
host rose by 16% at 128 connections and 18% at 256, but the `transfer` p99 at 256 went from 29 to 50 ms. It stays at 120 µs.

The same limit leaves an open loop of 26,000 a second almost unpaced. Three alternating 4-second trials on a quiet host, and one closed loop each:

| Limit for each statement | `get_order` p50, ms | `transfer` p99, ms | ops/s with 64 connections |
|---|---|---|--:|
| **120 µs** | 1.2, 1.7, 1.6 | 26, 20, 18 | 36,814 |
| 250 µs | 1.4, 2.2, 3.7 | 18, 26, 145 | 32,342 |
| 1,000 µs | 4.1, 8.0, 9.9 | 19, 17, 15 | 13,593 |

An agent cannot tell the two kinds of client apart, so the limit stays. At 46,000 a second, the median `transfer` p99 of four trials was 31, 23, 26 and 27 ms
with intervals of 13, **15**, 17 and 19 ms.

The cap and the target [changed again](batch-limit.md) for small pools.
