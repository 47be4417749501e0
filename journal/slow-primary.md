# Leaving a slow machine

## Problem

Failover replaces a machine that is silent. One that was stopped for 86% of the time answered every probe and kept its primary: in `tenth-speed+standbys`,
goodput stayed at 42%. Its standby of another shard delayed that shard's commits too.

Leaving a machine has a price. A switchover pauses the shard, and doubles the load of the standby's machine. Releasing a standby costs a copy.
Neither helps against overload, and both would make it worse. The hard part is therefore to tell a slow machine from a busy one.

## What to measure

Only the last option was built. The others were rejected by reasoning.

| Signal | Verdict |
|---|---|
| Latency of statements, against the other shards | A hot shard, or one with expensive queries, looks the same |
| The same, divided by the statement rate | A statement is no unit of work |
| Round trip of a ping, or of the controller's SQL probe | Includes the event loop's backlog, and the run queue of a busy host |
| Duration of a fixed query | Exists for [placement](placement-by-load.md). It is too short to meet most pauses, and grows with the run queue |
| **One probe for each resource, beside the machine's own use of that resource** | Kept |

- **Paused.** A thread sleeps for 5 ms at a time. The kernel reports how long it waited in the run queue, and the JVM how long it collected garbage. Load causes those two.
  The rest of its lateness is time in which the machine did not run. Under `tenth-speed` that was 79 to 88%, and 1 to 2% on the peers, while the host's load average was up to twice its CPU count.
- **CPU.** The wait in the run queue counts only if the agent and its servers use at most half of the CPUs, so that another program must cause it.
- **Disk and network.** A flushed page, and a TCP handshake, which the kernel answers without the event loop. Near saturation, a fifth more load can multiply a latency,
  so a machine that moves as many bytes as its peers is never slow. A network delay counts from the machine's own minimum, or a standby in a distant zone would be left out.
- Agents that share CPUs, a device or an address are no peers for that resource. Linux divides a saturated host among sessions, so a busy agent waits longer than an idle one beside it.

The first rule was 6 outliers among 8 reports. It took 5.0 s in two runs, because a backlogged agent answers late. Each report now counts with the time that it covers, up to 1 s,
and a verdict needs 2.8 of 4 s. That took 3.3 to 3.7 s in three runs.

## The drain was the harder half

The first switchover failed: the drain needs an idle shard within 4 s, and the slow one had 3,000 queued statements. One run of `tenth-speed+standbys` for each step,
on a busy host, at half of each run's ceiling. Each row includes those above it.

| Change | Offered ops/s | Drain | The standby serves after |
|---|--:|---|--:|
| None | 8,600 | Failed twice | The fault's end |
| Queued autocommit statements return to the proxies, and new ones are refused for 1 s | 25,900; 19,500 | 3.6 s; failed twice | 10.6 s; the fault's end |
| While a backlog of transactions shrinks, no refused one is admitted, and the timeout is extended | 21,200 | 5.2 s | About 11 s |
| Proxies retry a slow primary every 400 to 800 ms instead of 60 | 9,500 | 2.8 s | 8.1 s |

At commit 8bab7978, with 13,800 ops/s on 12 CPUs of a host with a load average of 95, the verdict came after 3.7 s and the election after 7.7 s; the standby serves 1 s later. The backlog had gone after 17 s,
and goodput was then 89 to 99% for 12 s, before it fell again for an unknown reason, possibly the host's load. Until the switchover, 1,674 statements for the slow shard got `53300`. No run on a quiet host has been made.

A log of the wait reasons showed each cause. About 100 cross-shard transactions waited for backends, and finished at 30 a second. One round of the event loop took 250 ms,
because it was refusing the retries of 3,000 sessions. The drain used to admit the refused transactions after 0.5, 1.5 and 3.5 s, since an admitted one can wait for them on another shard.
It now does so only once the count has stopped falling.

Promoting without a drain would take 1 s, but fails the statements in flight. Promoting before the old primary's shutdown checkpoint would save 0.9 s, but that node would then need `pg_rewind`.
Neither was built. The checkpoint that precedes a manual switchover is skipped, because a slow disk can need minutes for it.

## The only standby

A slow standby with a healthy one beside it is left out at once. The only one is released if the shard has had overdue or rejected statements for 2 s, and in most samples of that time
more backends waited for the standby than worked. The second condition keeps the copy when a shard is overloaded and its standby happens to be slow as well.

The first version sampled the backends after the round's probes. A slow standby answers its probe just when it runs, and so when it has released its waiters. With 52 backends waiting
in 11 of 14 independent samples, the release came 14 s late in one run and never in another. The sample is now part of the primary's own probe.

In `tenth-speed+standbys` it was never released. Commits of the two shards with a slow standby take up to one stop longer, and batches absorb that, so the shards serve their load.

## Evidence

- `SlowMachineDetectorTest` is a table of slow and of merely busy machines. `SlowReplicaTest` runs the production replicator with arbitrary verdicts among the other faults, for 1,200 seeds.
- `SlowMachineTest` stops a real machine for 90% of the time. Its first fault listed the processes while they were stopped, which once took long enough for an ordinary failover.
- Ten busy loops on the one CPU of a primary's machine gave the reason `cpu` after 4 s. With 900 clients that waited for a slow only standby, it was released about 2 s after the backlog began.
- `bin/verify` with the faults `slow` and `move`, 4 agents and standbys: 419,717 operations, 25 faults, no violation.
- A run with `slow` alone: 209,850 operations, 16 faults, no violation. Its three switchovers were all refused by the drain, so the checker has not yet seen one complete.
- A file system that was frozen for 150 ms of every 160 gave the reason `disk` after about 5 s, and a switchover without an error. The network probe has not met a real fault.

## Defects that independent tests found

| Defect | Before | Change | After |
|---|---|---|---|
| The drain ran in the replicator's round. A slow machine that turned silent during it was replaced only once the call had failed | Election 2.8 s after the silence | The drain runs in the background | 0.8 s |
| The primary was stopped although its successor had been lost during the drain, and the shard then waited for that node | Found by reading | The successor is chosen from the probe that follows the drain | `SlowReplicaTest` |
| With a session-level advisory lock, every attempt stalled new transactions and failed | 5.3 and 4.7 s | The agent declines while a transaction is older than 10 s, and is asked again each second | Only a younger lock costs one stall. The switchover followed the unlock within 2 s |
| A proxy closed its connection to the former primary's agent after 300 ms of silence, so a write that the drained shard would have refused got `08007` | `ShardClientTest` | It waits for the failover timeout, after which a failover would give that error too | No error |
| A slow standby stayed out beside a standby whose agent was down, so neither could take over | Found by reading | Such a standby does not count | `SlowReplicaTest` |

A limit of 4 s for the transaction's age, the drain's timeout, was rejected: the verdict takes that long, so the transactions of a backlog can have that age.

With the history checker's load, bucket moves, and a machine stopped for about 85% of the time, two of three drains ended in a switchover. No answer was wrong among 24,367 operations.
326 statements got `53300`. Around the failed drain, while a bucket moved, three transactions got a `40001` whose cause was not established.
With 465 clients, 150 of them pipelined, none of 68,202 writes was lost, repeated, reordered, or applied after an error.
