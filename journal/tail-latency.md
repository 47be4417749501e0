# Tail latency

## Problem

At 64 shards on 16 cores the main job reached 44,000 operations a second in a closed loop, but scored
only 10,000 to 18,000. Runs at low rates had stalls of over 200 ms. The first guess was that `transfer`
needed a shorter commit protocol. It was wrong: the protocol is unchanged, and the causes were elsewhere.

Unless stated otherwise, a figure is one trial of 4 or 5 s on an otherwise idle 32-core virtual machine,
with 16 cores in use, 10 million orders and 1,024 connections. [ablation.md](ablation.md) has the
alternating runs.

## Garbage collection

Safepoint logs showed that each Java process was stopped for more than the 1% of the time that a p99 allows.

| Process | Collector | Pauses |
|---|---|---|
| Agent | G1, adaptive young generation | 4 to 28 ms, every 0.6 to 1.2 s (busy host) |
| | Serial, 16 MB young generation | 16 ms on average, 19 times a second (busy host) |
| | G1, 384 MB young generation, after the allocation fix below | 14.5 ms on average, every 3 s |
| | Generational Shenandoah | At most 2.2 ms |
| | **ZGC** | At most 0.5 ms (busy host) |
| Proxy | Serial, 64 MB young generation | 4 to 18 ms, twice a second (busy host) |
| | **Serial, 256 MB young generation** | 3.4 ms on average, every 2.3 s |
| Load generator | Parallel, 512 MB young generation | 30 to 78 ms, every 5 s (busy host) |

- A small young generation was meant to give short pauses. It showed instead that an agent allocated about
  13 KB per operation, 74% of it in [page merges](merchant-pages.md).
- Left alone, both concurrent collectors grow the heap to its limit: an agent reached 3.3 GB with Shenandoah
  and 4.0 GB with ZGC. With Shenandoah, a proxy's CPU time rose from 44 to 83 µs per operation in one phase,
  probably from page faults. The agent therefore collects its young generation on a [timer](#concurrent-collections), at first every 3 s.
- Proxies keep the serial collector for its [footprint](proxy-footprint.md).
- The parallel collector was the generator's default for half an hour. With a 1 GB young generation it had
  looked harmless.

## Sleeping between polls

A paced agent slept between polls, so that each system call carried several messages. A transfer passes
through an agent ten times, and paid for each sleep. At 50,000 operations a second, with pinned event loops:

| Poll period | `transfer` p50, ms | `transfer` p99, ms | Agent CPU, µs |
|---|--:|--:|--:|
| 400 µs (two trials) | 10.9, 10.6 | 34.3, 31.3 | 29, 27 |
| 150 µs | 8.7 | 22.6 | 31 |
| **None** | 7.5 | 18.4 | 35 |

The sleep is removed. Its last version is `WakeupCoalescer` in commit df37593.

## Shards that act at the same moment

- **Batches.** The next batch was due one interval after the last, so one stall aligned all shards for good.
  Each shard now has a fixed slot. At 35,000 a second the median `get_order` went from 9.0 to 7.4 ms and the
  `transfer` p99 from 29.1 to 26.1 ms.
- **Maintenance.** In some trials the shards' CPU time per operation jumped from about 120 to 171 µs, with
  400 ms of backlog. All shards start together and cross the ANALYZE threshold together, which fits, though
  the workers were not observed. `autovacuum_naptime` and `checkpoint_timeout` now differ by shard, by ±40%.

## Pages that need two rounds

Over 1% of merchant pages need a second query, and waited for a second paced batch: their p99 was 25 to 33 ms
while that of `get_order` was 19 to 28 ms. The second round is now sent at once.

## Waiting for a CPU

See [cpu-affinity.md](cpu-affinity.md).

## No gain

- **One address layout for all shards** (`setarch -R`), so that 64 servers share branch predictions: 51,312
  against 52,299 operations a second. It would also have weakened security.
- **Four agents instead of two:** 45,451 against 52,299. Each message is shared by fewer statements.
- **Creating WAL segments ahead of the server** was rejected without a run. The checkpointer could rename a
  recycled segment over one that is already in use.
- **Acknowledging a transaction before COMMIT PREPARED** would save one of five round trips. Reads would then
  have to wait for every undecided transaction, so one lost shard could stop the others. It was not built.

## Inconclusive

One machine lost a third of its CPU time to other tenants, and the defaults alone ranged from 8,578 to 67,858
operations a second on it. These trials therefore show nothing, and none was adopted: io_uring (29,080), Netty's
adaptive allocator (37,689), and huge pages for the backends' heaps with smaller buffers (68,696). Polling for 300 µs
before sleeping took one client's `get_order` from 0.58 to 0.37 ms there. It would keep a core busy in every proxy
that serves a few thousand statements a second.

That machine did expose a defect: a transaction that took over a batch's backend changed its settings under the
batch's 50 ms timeout, and failed with 57014.

## Stalls of a second or two

In one 40-second profile at 50,000 a second, the p99 of one second rose from about 20 to 80 ms with a burst of compilation,
and to 206 ms with a third more CPU time in the shards. A timeline of CPU time by thread and of disk requests found three causes.

1. **[Background threads](cpu-affinity.md#background-threads) on a loop's CPU.**
2. **Slow batches made more batches.** Once a batch took 8 ms, reads left the write batches, which is meant for a slow disk.
   On a saturated host it doubled the wake-ups. The limit is now at least two batch intervals. In four alternating closed-loop trials
   on a busy host, the median rose from 63,259 to 71,782 operations a second. An idle host at 60,000 showed no difference.
3. **Flushes of other processes.** While another cluster copied its data directories, a flush took 0.3 ms instead of 0.12, and
   the p99 was 54 to 239 ms for 12 s. `shard add` did the same, and now copies one directory at a time.

The 50 ms batch timeout was a wrong guess: no statement ran alone during these runs. New WAL segments were another, at a steady
three a second.

Four alternating 3-second trials at 60,000 a second on an idle machine, by their medians:

| Variant | Shard CPU, µs | `get_order` p99, ms | `transfer` p50 / p99, ms |
|---|--:|--:|--:|
| 13 ms interval, measured twice | 87, 88 | 24.8, 18.7 | 8.9 / 41, 8.4 / 25 |
| 16 ms interval; **15 ms** is now the default | 80 | 20.4 | 7.5 / 20 |
| Each message of a transaction flushed at once | 90 | 21.5 | 8.7 / 36 |
| A second backend after 13 ms instead of 5 | 92 | 26.5 | 9.1 / 44 |

Three agents reached 94,000 to 102,000 in a closed loop against 83,000 to 87,000 for two, in one run each. Their tail at 60,000 and
66,000 was no better, so the default stays.

## The steps of a transfer

Timers in a modified build, at 45,000 operations a second. The transfer's median was 9.6 ms. Cells are the mean and the p99 in ms.

| Step | From the agent to PostgreSQL and back | From the proxy |
|---|--:|--:|
| Each UPDATE | 0.55, 2.7 | 1.13, 5.1 |
| PREPARE TRANSACTION | 1.40, 5.4 | 1.91, 6.6 |
| COMMIT with the decision | 1.56, 5.9 | 2.15, 7.1 |
| COMMIT PREPARED | 1.51, 5.6 | 2.11, 7.8 |

The three commits are over half, and each still takes 1.2 to 1.5 ms at 3,000 a second. A block trace showed three sequential requests for each `fdatasync`: the WAL, its inode and a
cache flush. Of the calls over 3 ms, 61 to 72% overlapped no slow request, so they waited for a CPU. About 17% overlapped the writing of a new WAL segment.

- **`wal_init_zero=off`** had a `transfer` p99 of 21 and 34 ms, against 36 and 27. Not adopted.
- **Six scheduler variants** in four alternating trials gained nothing. The median followed the host's speed instead: 8 ms when PostgreSQL needed 119 µs an operation, and 14 ms at 139 µs.
- **Preparing all shards at once** needs two rounds, but four flushes and a decision row on every shard. By calculation it saves a tenth of the median and none of the tail. Not built.
- **Replying to COMMIT PREPARED before its flush** would save 1.5 ms. After a crash, the shard could then serve no read until the decision shard answers. Not built.

## Concurrent collections

ZGC's pauses are short, but averaging the transfers around each collection showed 7 to 8 ms more in its first 100 ms. The probable cause is that each reference and compiled method takes a barrier's slow path once per phase.

Two agents of one cluster got different options, for 70 s at 38,000 a second. The figure is the share of all transfers that the agent's collections pushed over twice the median; a p99 allows 1%.

| Run | Options | Share | Memory, GB |
|--:|---|--:|--:|
| 1 | ZGC every 3 s | 0.44% | 0.9 |
| 1, 3 | Generational Shenandoah every 5 s, huge pages | 0.57%, 0.18% | 1.3, 1.6 |
| 2 | ZGC every 4 s, one thread, early tenuring | 0.19% | 1.3 |
| 2 | **ZGC every 10 s, no proactive collection** | 0.09% | 2.4 |
| 3 | The same every 12 s, one thread | 0.04% | 2.7 |

Shenandoah had looked five times better than ZGC in two consecutive runs, which the paired run did not confirm. G1 with immediate tenuring paused for 37 to 96 ms.

## Idle backends

Most measurements of `benchmarks/rebalance` had one or two seconds with a p99 of 29 to 92 ms, between seconds 26 and 31. Two runs matched the 262,144th insert, so the guess was a growing array in the
generator. It has none, and its log showed no collection or deoptimization. The seconds were instead about a minute after an audit, whose scatter opens a backend on every shard. All of those reached their idle timeout together.

Each backend now has its own timeout between 60 and 120 s. In one run each at 36,000 a second, the worst second after the first had a p99 of 56 ms before and 21 ms after.
