# Pinning busy event loops

## Problem

In a closed loop on 16 cores, a third of the CPU time stayed idle, while `/proc/PID/schedstat` showed threads
waiting for a CPU: backends for 11 cores' worth of time, and the ten event loops for 3.4. A map of context
switches (`perf record --switch-events`) showed why. The backends that an agent woke were queued on the agent's
own CPU, and a proxy and a generator thread shared one CPU for 50 ms beside idle ones. Sockets wake their reader
with a hint that the writer is about to sleep, which an event loop is not. The test machines' kernel also
prefers few active virtual CPUs, so **the gain may be smaller on other hosts**.

## Options

Closed loop, 64 shards, 1,024 connections, trials of 3 or 4 s. Other work ran on the machine's other 16 cores,
so only figures in one table compare.

| Change, in this order | ops/s |
|---|--:|
| None | 29,201 |
| Fifteen times the scheduler weight for the Java processes | 34,154 |
| And a time slice of 100 ms | 37,907 |
| Or one of 0.1 ms | 35,046 |
| The weight, agents pinned, and their CPUs closed to shards and proxies | 48,330 |
| And proxies pinned | 50,531 |

| Change, two alternating rounds | ops/s |
|---|---|
| None | 28,402; 27,339 |
| Agents and proxies pinned | 30,036; 29,858 |
| And shards kept off the agents' CPUs | 36,823; 39,915 |
| And each shard confined to four CPUs (not adopted) | 36,287; 44,112 |
| Or the load generator pinned too | 49,433; 54,686 |

`SCHED_IDLE` for the shards gained nothing. More threads made it worse: 16 generator threads waited for 11.5
cores' worth of time while running for 1.4.

On an idle machine the effect is in the tail. At 50,000 operations a second, the `transfer` p99 was 34 and 53 ms
with nothing pinned, 52 and 67 ms with only the servers pinned, and 34 and 31 ms with the generator pinned too.
These trials still had the [sleep between polls](tail-latency.md). [ablation.md](ablation.md) has later ones.

## Design

A fixed assignment from the configuration would make two clusters on one host choose the same CPUs, and would
take CPUs from PostgreSQL while the agents idle. So each loop decides for itself:

- It pins itself above 20% of a CPU and lets go below 10%. It moves if it waits for its CPU 45% of the time.
- It claims the CPU by binding an abstract socket name, which needs no file and ends with the process.
- An agent keeps only its own backends off its CPU. That matched closing both agents' CPUs to all shards in the
  one quiet pair of trials (62,777 and 63,439).
- Nothing is pinned on fewer than 8 CPUs, or under a CPU quota.

A new thread inherits its creator's affinity, and an event loop starts the carriers of virtual threads. One
thread of each process therefore sets the other threads' CPUs twice a second. At first every pinned loop did that
itself; the move off the loops was not timed.

## Background threads

Pinning caused stalls of its own. Every few seconds, one second had a p99 of 25 to 60 ms instead of 17. Samples in
25 ms intervals showed a collector, a compiler or an ANALYZE running for about 100 ms at such times. The explanation
that fits is that a loop's CPU has the fewest runnable threads, so Linux moves them there, and the loop cannot leave.

`BackgroundCpus` now finds the CPUs that no loop has claimed. Each JVM gives them to its other threads, and the supervisor
gives them to the PostgreSQL servers, whose autovacuum workers inherit them. `transfer` p99 in ms, on an otherwise idle
machine, in alternating 3-second trials that set the same affinities with a script:

| Agents, ops/s | Without | With |
|---|---|---|
| 2, 60,000 | 42, 16, 48, 41 and 20, 29, 55, 21 | 18, 17, 25, 20 |
| 3, 60,000 | 106, 35, 49 | 17, 19, 42 |
| 3, 66,000 | 25, 44, 34 | 20, 22, 457 |
| 2, 60,000, one trial of 25 s | 39 | 24 |

The script's last two trials collapsed to 18,600 and 26,520 ops/s. The loops had chosen other CPUs by then, and agents derived
their backends' CPUs from the confined server's, which would explain it. They now use their own.

These showed no gain beyond the noise of four or five such trials: a 0.1 ms time slice for the backends of transactions, a
0.2 ms slice for the loops, nice value 10 for the backends' sessions, and closing the proxies' CPUs to backends.

## Collections

Confining the other threads also confined the one that runs the serial collector. It then waited behind backends, while the stopped loops'
CPUs were idle. It now gets those CPUs. With one proxy of each kind in the same run at 35,000 ops/s, the last seven pauses had a
median of 6.9 ms instead of 10.3.

## Hosts with 4 to 7 CPUs

Loops now pin themselves from 4 CPUs on. Polling and the compilers' normal priority still need 8. These are closed loops on 8 shards, with the generator on the same CPUs, in three alternating runs of 4 to 8 s.
Five such experiments shared an otherwise idle 32-core host and its disk, and the later runs were less disturbed.

| CPUs | Workload | Not pinned, ops/s | Pinned | Ratio of medians |
|---|---|---|---|--:|
| 4 | `checkout`, 64 connections | 2,841; 3,139; 3,596 | 3,674; 4,220; 5,386 | 1.34 |
| 4 | Standard, 256 connections | 7,187; 7,535; 8,537 | 10,053; 11,435; 16,614 | 1.52 |
| 6 | `checkout` | 3,793; 4,438; 4,690 | 6,543; 6,257; 8,816 | 1.47 |
| 6 | Standard | 12,610; 11,651; 15,228 | 16,339; 20,463; 25,667 | 1.62 |
| 4, with 6 proxies and 2 agents | `checkout` | 1,495; 1,025; 1,316 | 1,224; 1,250; 2,140 | 0.95 |
| The same | Standard | 5,751; 5,640; 5,434 | 5,893; 4,595; 6,465 | 1.04 |

With more loops than CPUs, the difference is within the noise. The pinned build also had the [smaller first fetches](offset-paging.md#estimated-positions), which gained nothing clear by themselves.
