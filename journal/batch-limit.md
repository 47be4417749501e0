# Pacing for few connections

## Problem

Closed loops of 64 to 256 connections stayed near 30,000 operations a second, with up to 43% of the CPU time idle. The
[pacer](batch-pacing.md) delayed each batch by 120 µs for every statement in progress beyond 16, so a closed loop's latency grew
with its connection count and its rate did not.

Pacing was only half of the cause. With it switched off, key lookups at 64 connections were no faster: two agents were saturated at 43 to 52 µs
per statement. That needed [more event loops](agent-event-loops.md).

All figures are for 64 shards on 16 cores, with 3 or 4 million orders, from trials of 3 to 6 s. The host's speed changed by up to 30% between
consecutive trials, so compare only within a table. CPU is in µs per operation.

## Roofline at 64 connections

64 connections on 64 shards share almost no batch. A lookup wakes a thread six times, against two for one PostgreSQL, and each write has its own flush.

| Main job | PostgreSQL | Agent | Proxies | Generator | Total | Idle | ops/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| One PostgreSQL | 124 | | | 41 | 165 | 10% | 78,400 |
| Kiloshard | 170 | 62 | 50 | 31 | 313 | 13% | 40,000 |

By calculation, 0.8 of one PostgreSQL allows about 255 µs with no idle time. The shards and the generator take 201, and the system calls of the
agent and the proxies about 45 (35% and 45% of their profiles). The target therefore needs one hop fewer. Faster Java code cannot reach it.

## Option 1: limit concurrent batches

Commit "Limit concurrent batches instead of spacing them". Queues take turns for a number of permits, so a statement waits only while other batches
use the CPUs. A controller held the host at 90%, with at least one permit per CPU. Closed loops were the best of all options:

| Connections | First release | Limit |
|--:|--:|--:|
| 64 | 34,700 | 31,600; 40,000 |
| 256 | 32,200 | 59,200 |
| 1,024 | 67,100; 80,600 | 84,500; 82,900; 84,700 |

**It had a second stable state.** In about a third of the trials at 1,024 connections, throughput stayed at 50,000 with the shards at 142 µs instead of 75
and the agent at 46 instead of 26. An open loop at 50,300 then fell a second behind, where the first release had a p99 of 19 ms. Even outside
that state, the `transfer` p99 was 35 ms.

Wrong guesses, in order:

1. Host noise. The state had nearly the same CPU figures on four machines.
2. Page cache misses. A cold cache, at 20,000 shard queries a second, still served 60,000 to 76,000.
3. Statements that left their batches after a timeout. That counter was 0 in every sample, although no sample caught the full state.
4. The controller raising the limit beside a backlog. "Keep batches large while shards have a backlog" prevented that, and the state returned.

The explanation that fits is that backends starve the proxies. By calculation from its CPU time, each pinned proxy loop ran 53% of the time in that state and 78% outside it, which
is a fair share beside one runnable backend. Requests then queue in front of the proxies, the agent sees a trickle, and its small batches keep every
CPU occupied. The loops' waiting time was not measured directly. A limit needs a way to give the loops priority: a lower nice value for them needs a
privilege, and a higher one for backends would let any other program on the host starve PostgreSQL.

## Option 2: an interval that holds 78%

Commit "Space batches to hold the CPUs at 78%, instead of limiting them". A fixed interval of 5 ms had given the best open loop of all: at 60,000 a second, a median of 4.7 ms and a
`transfer` p99 of 20 ms. A controller did not reproduce that. Worst p99 in ms:

| Target | 43,800 ops/s | 53,000 ops/s |
|---|---|---|
| 78% | 232; 19 | 156; 20 |
| 70% | 115; 19 | 54; 51 |
| **60%** | 22 | 22 |

Probably the interval oscillates, because a shorter one also lowers the count of statements in progress, which caps it.

## Option 3, chosen: the old controller with a new cap

The target is 60%. The cap counts the statements of the whole host, is zero up to 64 of them, and grows by 60 µs for each further one. A small pool is
never delayed, and a busy open loop gets the full interval as before. One closed loop each gave 38,037, 43,586, 37,589 and 47,540 operations a second at 64,
128, 256 and 512 connections, and 71,385 at 1,024.

**The rate still dips at 256 connections, and option 1 shows that a third more is possible there.** The median at the score also stays above 5 ms. An agent cannot tell a
closed loop from an open one. A proxy can, from its idle sessions; that hint and option 1 with CPUs reserved for starved loops are the next things to build.

## Option 4: an interval proportional to utilization

A closed loop of 1,024 connections waits a whole 15 ms interval for each statement, and leaves 2.7 of 16 cores idle. A proportional controller cannot oscillate as option 2 did. Three alternating trials each:

| Interval | Closed loop, ops/s | Median at 55,000 ops/s, ms | `transfer` p99 at 60,000, ms |
|---|--:|--:|---|
| **Option 3** | 75,800 | 10.7 | 366 (the first trial after a pause), 18, 26 |
| From none at 55% to all at 95% | 78,600 | 7.6 | 46, 31, 43 |
| From none at 50% to all at 120% | 82,800 | 6.6 | 47, 27, 54 |

The p99 over all operations favoured the last row at 55,000, with 14 ms against 21. Only the p99 by class showed that transfers, which wait for a CPU five times, pay for it. The score counts them, so it was not adopted.

## No gain

Variants alternated every second within one run, three or four times each.

| Variant | Result |
|---|---|
| Event loops poll for 50 µs before sleeping | Lookups 96, 99, 105 against 94, 94, 92 thousand a second; no change for the main job. Not worth the CPU time of partly idle hosts |
| No commit mark, as a bound for a cheaper one | 37, 32, 32 against 32, 33, 32 thousand at 64 connections |
| A time slice of 0.3 ms for the event loops | 37, 31, 32 in the same run |
| Backends without `SCHED_BATCH` | 26, 19, 20, 19 against 16, 28, 19, 21, on a host with steal time |

Two clusters on the two halves of a 32-core machine nearly halved each other's rates, so that way of saving time was abandoned.
