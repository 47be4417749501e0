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
| Statement latency in the agent | Rejected at first: a disk-bound shard is always slow, so its moves would always crawl |
| A low scheduling priority for the import's backends | Not built: they hold buffer and WAL locks that clients need |
| CPU utilization of the source's and the target's host | Chosen, as `CopyBudget` |

A saturated agent still gets a quarter of one stream, and runs one attempt at a time. Many slow attempts
would each retain WAL, and then decode it at the same moment. This signal does not see [a saturated disk](#a-saturated-disk).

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
buckets, so **each cutover emptied the page cache**. `PageCache.regroupListing` then kept the unchanged shards' rows.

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
and neither was adopted at first.

## Recompilation

The guess was that the event loops run in the interpreter during those peaks. At a first join, 85% of a loop's samples were still in
optimized code, and it got less CPU time than before. Only at the first cutover did a third of its samples fall on the interpreter, the first
compiler tier, class loading and locks. Most of the cost is beside the loops. Busy cores of 16, at 26,000 ops/s on 64 shards (`47711e3`):

| | Steady | Joining | First 10 s of moves | Later moves |
|---|--:|--:|--:|--:|
| Agents' compilers | 0 | 1.2 to 1.7 | 0.7 to 1.8 | 0.3 to 0.7 |
| Agents' other background threads | 0.1 | 0.2 to 0.8 | 0.6 | 0.6 |
| Starting servers and backends | 0 | 0.9 | Up to 0.4 | Up to 0.5 |
| Copying backends | 0 | | 0.3 | 0.3 |
| Controller and ZooKeeper | Up to 0.2 | 0.3 | 0.3 | 0.3 |
| An agent's event loop, running or waiting for its CPU | 0.8 | 0.9 | 0.9 | 0.9 |

With 32 agents on one host, compilers took up to 13.2 cores during a growth, and 4.4 with both sets of options from the table above
and two compiler threads. Agents now have those options. `transfer` p99 in ms over 50 s that include the join and the first moves, at
30,000 ops/s on a host at 60% of its usual speed:

| Options | p99 |
|---|---|
| Defaults | 324 |
| Agents | 194; 227 |
| Agents, and proxies without speculation (not adopted) | 94; 196; 220 |

They cost no measurable throughput. Three alternating closed loops on 4 million orders gave 79,054, 83,968 and 72,651 ops/s on `019633e`, and
83,131, 67,693 and 89,968 on `73ce627`, which also has the other changes of that period.

Two smaller costs were removed without a separate timing. Every waiting attempt polled the copy budget, which took a tenth of the agent's
background threads, and each round sent the routing table for every running attempt.

The target was still missed. A p99 over a minute allows 0.6 s of slow requests, pacing already uses 15 of the 25 ms, and the join alone takes
about that long: it starts the servers on the same host, and commits on all 72 shards behind their catalog barriers. The local cache also
queried source and target for each listing.

## Counting slow requests

A p99 for each second hid what mattered. A modified load generator instead counted the requests over 25 ms in 100 ms intervals, by class, and
the counts were matched with the logs of PostgreSQL, deoptimization and class loading. "Slow" below is that count in milliseconds of the class's
traffic. A p99 of 25 ms allows 10 for each second.

Each row is one run on a new 64-shard cluster, at half of its closed-loop rate, with `shard add --count 8`. Other work shared the machine and its disk, so
**these four runs turned `fsync` off on the old shards** to isolate the CPU effects. Each row includes the ones above.

| Change | ops/s | Seconds | Page queries/s at the end | Slow routed, `merchant_page`, `transfer` |
|---|--:|--:|--:|---|
| None (`474cd16`) | 37,000 | 50 | 8,977 | 1,021; 1,212; 1,970 |
| Moves within an agent, reports per agent, catalog reload on the control connection | 35,000 | 50 | 12,374 | 545; 1,253; 1,579 |
| The cache keeps such buckets; proxies without speculation and with less inlining | 40,000 | 50 | 2,012 | 503; 461; 1,497 |
| Servers start, initialize and store the catalog one at a time | 47,000 | 30 | | 151; 194; 355 |

- **The join opened 66 backends behind the catalog barriers.** The reload needed a superuser, and those backends had been closed as idle. Without
  them, the join's slow routed requests fell from 441 to 102.
- **Moves within an agent first made the cache worse,** because the target invalidated each gained bucket. That is unnecessary if the same cache saw the source's writes.
  A bucket that changes agent still costs each listing a query of source and target.
- **Proxies discarded dozens of compiled methods,** and agents some twenty, half of them from type speculation, which has its own option.
  The rest were lambdas and classes in branches that had never run. Those branches now have their own methods, and four deoptimizations remain in an agent.
- **`initdb --sync-only` delayed all commits by 25 ms for each new shard,** because it queues the whole directory at once. The copy now syncs one file at a time.
  `up --shards 64` took 15.4 and 16.6 s before, and 16.4 and 16.5 s after.

To separate the compiler options' cost from the host's speed, the second agent and proxy of one cluster got the options and the first did not.
The figures are the second's user time over the first's, in one closed loop each:

| Options of the second | Agent | Proxy |
|---|--:|--:|
| None | 1.01 | 1.10 |
| No speculation | 1.11 | 1.07 |
| Also less inlining | 1.16 | 1.24 |

Proxies therefore keep their inlining.

### What gained nothing

- The command's own JVM seemed to cause a peak at its start. Three alternating trials with it idle-scheduled, confined to background CPUs or unchanged did not differ. The peak was other work on the disk.
- Scheduler settings, in three alternating 4 s trials at 42,000 ops/s with durable commits. `transfer` p99 in ms:

| Setting | p99 |
|---|---|
| Defaults | 33, 38, 20 |
| Nine times the weight for the JVMs | 51, 30, 19 |
| A 0.1 ms time slice for the loops | 22, 27, 22 |
| All backends off both agents' CPUs | 25, 22, 23 |
| And off the proxies' | 27, 23, 21 |
| Backends without `SCHED_BATCH` | 22, 20, 33 |
| Nice value 10 for the JVMs' other threads | 20, 23, 20 |

- Four agents instead of two had a `transfer` p99 of 229 ms at that rate, in one run. The host may also have been slower then.

A scheduler trace at that rate shows why none helped: the median wait for a CPU is 0.05 ms and the p99 1 ms, in every process. A disk request takes 0.14 ms.
By calculation, a transfer's median of 10 ms is some forty such steps and ten iterations of an agent's loop, none of which dominates.
That was wrong: [its three commits do](tail-latency.md#the-steps-of-a-transfer).

## First result

Old and new code alternated on new clusters with durable commits, for 60 s at 35,000 ops/s. The host was slower in all three runs of the new code:
PostgreSQL's CPU time for an operation in the preceding closed loop was 95, 106 and 86 µs, against 97, 120 and 117.

| p99, ms | `474cd16` | `265ba3d` |
|---|---|---|
| `get_order` | 33, 39, 25 | 26, 26, 28 |
| `merchant_page` | 51, 56, 32 | 25, 25, 28 |
| `transfer` | 71, 72, 44 | 44, 46, 49 |
| The worst second | 150, 200, 122 | 62, 66, 68 |

The new code costs some throughput. With both clusters up and alternating 4 s closed loops, the old code served 53,295, 52,745 and 56,551 ops/s, and the new
51,964, 50,508 and 50,708. Proxies used 2 to 5 µs more for an operation, presumably because they do not speculate. The paired comparison above had not shown that.

The target was still missed. `benchmarks/rebalance` gave a `transfer` p99, before and during the moves, of 19 and 245 ms at 7,800 ops/s, 35 and 34 ms
at 27,900, and 45 and 72 ms at 39,200. Its two scores were 11,130 and 39,830. Two costs were known:

- The join commits on all shards at once, and holds each shard's statements for 10 to 30 ms. With the backlog, that takes a quarter to a third of the
  slow transfers that a minute allows. A change of members alone would not need to hold statements that name buckets.
- At a low rate the CPUs are idle, so moves run at full speed and write 200 MB/s. One such run on a busy host had a `transfer` p99 of 245 ms. The guess is a saturated disk,
  but a repeat at 8,000 ops/s on a quiet host, without the removal, had 14 ms and finished in 20 s.

## Joining without a hold

A proxy now stores a change of members with its own access kind, and that commit holds only the requests without buckets. Every reference write begins
with such a request on each copy. In one growth at 42,000 ops/s with only this change and longer batch intervals, no 100 ms interval before the tenth second of the moves had over 40 ms of slow
transfers. Later runs showed up to 50 ms at the join.

## Chained assignments

That run still had a `transfer` p99 of 38 ms. Its peaks were at cutovers, and grew from 62 ms to 372 ms as the rebalance went on. Then a removal moved two
buckets to the other agent, and **the cluster fell 4 s behind for over 20 s.**

The target's event loop spent 35% of its time in `GroupMerge.mergeRows`, nearly all of it called from `refillShard`. The guess was a long series of refills, and a
parallel refill was written. A log of slow pages then showed no refill at all. Probably javac had merged two equal lambdas, so that the profile named the wrong caller. The parallel refill was dropped untimed.

The same moves on a new cluster were harmless, which pointed to the cause. A listing knew each row's shard, so a stale shard had to be expanded until it filled whole
old and new assignments. After a growth, an old shard shares a bucket with a new shard, which shares one with seven or more other old shards, and so on. One stale shard then
made every listing query most shards.

| Option | Verdict |
|---|---|
| Query the parts of an old assignment at their new owners | Not built: a drained shard has 15 parts, and each needs a filtered scan |
| Hash the shard key in the agent | Not built: the query need not select it |
| **Return each row's bucket from the listing's query** | Chosen. Writes need no such column, because only those on one bucket are applied |

A listing now adopts any assignment without losing a row. The agent that loses a bucket queries nothing, and the other queries one shard. Three mutations of that rule
each failed all four page simulations. A covering index without the shard key loses its index-only scan for these queries; that cost is not measured.

## What is left of a move

The mean latency of transfers in the 100 ms after each kind of event, above that of the surrounding six seconds:

| Event | At 36,000 ops/s, ms | At 35,000 with rarer collections, ms |
|---|--:|--:|
| An attempt starts | 1.5 | 1.0 |
| A cutover | 2.5 | 1.2 |
| An ANALYZE of `orders` ends | 1.4 | 0.7 |
| A young collection starts | 8.2 | 1.9, the generator's included |

The largest was [not part of a move](tail-latency.md#concurrent-collections). A peak in the middle of every `benchmarks/rebalance` measurement was
[not either](tail-latency.md#idle-backends).

## A saturated disk

The guess about the 245 ms run was tested by limiting the servers' writes to 125 MB/s with a block I/O cgroup. At 8,000 ops/s, a growth then raised the `transfer` p99 from
10 to 334 ms.

`LatencyLimit` counts the batched statements and commits that take over 25 ms. It allows 1% plus twice their share before the move, which answers the objection to this signal.
The budget starts at half a stream and grows by 15% a sample. The first late sample of a series halves it, and it then grows by 1%, because a throttled disk gives no warning before it delays everything.
The same test then had 19 ms, and took 30 s instead of 22. That comparison was flawed: the first cluster was older and had grown before. In the
alternating runs below, the old code had only 25 ms at that limit, so the other two pairs used 60 MB/s.

`benchmarks/move-bucket --rows 8000000` on one host still moved 178,124 rows a second. A review found two faults by simulation: a stall that blocked all clients looked like an idle agent,
and at 100 statements a second, single late ones held the budget at 0.39 streams.

## Result

Old and new code alternated on new clusters at a fixed 35,000 ops/s, which may exceed 70% of the score on the slower hosts. The first 60 s cover most of a growth. The next 30 s cover its end and,
if it ended early enough, three moves between agents. A second growth then ran for 32 s at 8,000 ops/s, with limited writes.

| | `265ba3d` | `21a096a` |
|---|---|---|
| Preceding closed loop, ops/s | 62,860; 66,062; 59,098 | 65,681; 85,546; 93,166 |
| CPU time lost to the host | 1.0%, 0.2%, 0.2% | 0.6%, 0.1%, 6.1% |
| First 60 s: `get_order` p99, ms | 26, 22, 27 | 22, 21, 24 |
| `merchant_page` | 28, 21, 29 | 20, 19, 21 |
| `transfer` | 42, 31, 44 | 30, 25, 41 |
| The worst second | 62, 45, 86 | 34, 29, 46 |
| Next 30 s: `transfer` | 39, 218, 41 | 27, 20, 87 |
| At 125, 60 and 60 MB/s: `get_order` | 8; 1,572; 3,195 | 6, 6, 10 |
| `transfer` | 25; 2,096; 3,719 | 20, 246, 39 |

The closed loops differ by more than these changes can explain, so the host's speed varied too. Only the second old run reached all three moves between agents. The third had 21 overload errors on the limited disk.

docs/scale.md has the runs at 70% of a measured score. At 60 MB/s, the smallest budget may itself exceed the disk; a lower one would slow every move on a saturated host.

## Relieving an overloaded machine

[At full size](full-size-with-timestamps.md#the-second-run), the slowest VM released one bucket in six minutes. That copy of 90,000 rows took 89 s and its comparison 75 s; a healthy pair needed 3 and 1 s. Four things multiplied:

- Stolen CPU time counts as utilization, so the source stayed at a quarter of a stream. Two or three attempts shared that, because one that is still starting does not count at the next one's admission.
- With a backlog, every 200 ms of work was followed by a pause of 500 ms, and each admission waited 10 s.
- A scan sizes its ranges to take 500 ms, pauses included, so the pauses shrink the ranges too. This was found by reading.
- Healthy targets were near their minimum in about half of the attempts, with 0.15 to 0.4 streams each.

| Signal for a larger share | Verdict |
|---|---|
| The queue's backlog | Rejected: one stall or the move itself causes it |
| The load for the capacity, from the controller | Rejected: a healthy shard with a hot bucket has 1.7, and its clients would pay for the move |
| The machine is listed as slow | Rejected: machines entered and left that list all the time |
| The late share before the move | Rejected: it covers the agent's whole uptime, and misses a machine that turns slow during a move |
| **The late share of about the last 30,000 statements is at least 20%** | Chosen |

In seven windows of that run, the slowest VM had 61 to 88% of late statements, the next two 20 to 79%, and the upper quartile at most 6%.

Such a source's moves now take no pause and share one stream. A target that is not overloaded itself gives each half a stream, and one in all. The move's work is the same at any pace, so the slow machine's clients pay it
sooner and are relieved sooner. A move within one host relieves nothing, and is paced as before. Deletions still pause.

**No run has shown the gain yet.** `benchmarks/grow-hosts --shards 3 --orders 3000000 --rate 21000 --stolen-percent 60` stops all CPUs of one source for 60 ms of every 100. In alternating runs, 511a5782 took 25, 26 and 23 s, and b297941e 27, 25 and 27 s.
That source stayed at 0.25 streams, so it never counted as overloaded. Proxies rejected about 140,000 requests in each run, and the others presumably waited in its sockets, before the agent's clock starts. Only the full-size VMs have shown the backlog in the agent.
The machine's paused share, which the agent already measures, would be a second signal.

With `move_target_latency_millis=1` to force the condition, two sources on a busy host used 1.00 streams and took 5.9 and 4.7 s for a copy and its comparison. Without it they used 0.25, and took 9.3 and 9.1 s. Each is one run.
The effect on the p99 of healthy targets is not measured.
