# The main job at full size, with reads at a timestamp

## Question

The [last table](where-the-time-goes.md) showed machines that mostly waited, for cuts and for the slowest VM. Reads now take no cut. Only 64 shards and 300 proxies on separate machines can show:

1. what the rate is now, and what requests wait for, since the agents count their waits by reason;
2. whether 1 billion orders load, and what they cost the caches and a growth;
3. whether the cluster recovers from a paused, cut-off, slow or lost machine under load.

## The first run

Commit 01462cb1, on 512 cores: 64 database VMs of 4 cores, 40 proxy VMs of 6 with 300 proxies and a generator each, and 4 control VMs of 4. Eight more were there to add.
**Each figure is one run.** No answer was wrong, and every audit passed. The VMs' network is a tunnel that uses their own cores.

| | Start | Load 1 billion orders | Cold: 1.65 million operations | **Warm: 3.2 million operations** | Add 8 shards at 60,000 ops/s |
|---|---|---|---|---|---|
| Time, s | 30 | 471, and 71 for indexes and VACUUM | 30 | **40** | Stopped after 180, with 3 of 194 buckets moved |
| Limit, s | 13 | 24 | 0.8 | **1.6** | 46 |
| Machines that count | 116 hosts | 40 generators | 40 generators | 40 generators | |
| Half, 90% and the last had finished, s | 28.2, 28.7, 30.4 | 435, 456, 471 | 26.0, 29.1, 30.0 | 31.2, 35.4, 40.0 | |
| Long tail, s | 1.7 | 15 | 0.9 | 4.6 | |
| Typical request, ms | | 1,800 for a COPY of 100,000 rows | 13 | 8.7; the echo takes 4.6 | 7 to 8,200 |
| Slowest 1%, ms | | | 900 to 6,300 | 980; the echo's take 64 | 210 to 9,800; before, 150 |
| Database hosts, % of CPU time: computing, sending, on disk, taken by other tenants, waiting | 21, 4, 0, 7, 68 | 18, 6, 1, 14, 61 | 33, 11, 1, 9, 45 | 28, 12, 2, 11, 48 | 24, 11, 1, 13, 51 |
| Proxy hosts, in the same order | 44, 4, 0, 10, 43 | 8, 6, 0, 15, 72 | 52, 8, 0, 9, 31 | 24, 11, 0, 15, 50 | 14, 9, 0, 18, 60 |
| Waiting for | The proxies' JVMs | Each COPY for its slowest shard | The slow VMs, and the caches' first fill | **Three to five slow VMs** | The moves' throttle |
| Why the last were last | Slower machines: three of the last four lost 30% or more | Slower machines: three of the last four lost 38 to 46% | | Slower machines: four of the five generators with the highest p99 lost 39 to 49% | |
| Errors | 0 | 0 | 7,077 | 85,805 in all 100 s, all `53300` | 52,558, all `53300` |

The limit of an operation is [251 µs of CPU time](where-the-time-goes.md#how-it-was-counted), or 2 million ops/s. The load's is 12.4 µs a row, as [measured on one host](bulk-load.md), and the start's is the proxy hosts' measured CPU time.
The growth's is 111 million rows at 300,000 a second into each of 8 shards. Sending is the tunnel's process and the interrupts. A second process of the tunnel, about as busy, counts as computing.

**The warm rate was 115,000 ops/s, 6% of the limit, and a third of the last table's.** That one had 7 cores for each shard and 2 million orders, so the two do not compare the code.
With 14,400 connections the rate fell to 85,000. An open loop of 80,000 ops/s with aggregates built up a backlog, so 420,000 was not tried.

### What stood in the way

Of the 7,200 requests in flight, 2,376 waited for a batch, 1,118 for the page cache, 344 for PostgreSQL, 243 for a cut and 256 for a commit. The median agent held 13 of them, and the five slowest 2,400.

1. **A slow machine became less efficient under its backlog.** The slowest VM lost 61% of its CPU time. With 2,000 statements in its queue it ran 400 to 900 batches a second, of 2 to 4 statements,
   and served 1,500 to 2,200 a second. A closed loop serves 64 times the slowest shard's rate. Its PostgreSQL's block read times were high, which the agent took for a slow disk.
   Batches also timed out, and their statements ran again alone: 0.14 for each operation with 14,400 connections.
2. **Packets.** An operation took 5.1 packets, of which 1.4 were pure ACKs and 1.3 went between agents. Nothing coalesced at the slow shard, although each proxy had several requests outstanding there.
   At 60,000 ops/s, an agent's loop ran 35% of the time for 950 statements and 540 change batches a second.
3. **The slow machines lost their clock.** Their intervals hovered around the limit of 10 ms, and the logs have over 2,000 losses in five minutes. Declined pages then took cuts, which stopped the writes of all shards.
   In each overload, 1,100 to 2,500 requests waited for a cut. The limit is now 50 ms. A machine with a wide interval delays its own commits, and the pages that show them, by at most that width.
4. **Busy listings refreshed without end.** Pages had a p99 of 6 to 16 s.
5. **The growth's plan followed the VMs' speed.** It measured load in time, and so moved 194 buckets instead of 114, many of them between old shards. Each pair copied 1,500 to 8,000 rows a second while the targets were over half idle.

### Faults

With standbys and TLS, and 20 million orders. The cold closed loop reached 53,000 ops/s, and 50,000 were offered. For a minute that ran without an error, at a median of 14 ms and a p99 of 240 ms.

| Fault of a database machine | Write pause of its shard, s | Of the shard whose standby it has, s |
|---|--:|--:|
| Pause of 5 s | 3.6 | 1.3 |
| Partition of 5 s; the shard had already left that machine | 1.2 | 1.2 |
| Delay of 50 ms, which caused a switchover | 3.8 | Under 0.5 |
| Loss | 3.0 | 1.3 |

**The cluster did not recover from the first fault** within 50 s. Queries to refill the page caches rose three to five times, and the promoted shard got three times its usual statements. That overload made more machines look slow,
whose switchovers caused further refills. Three drains timed out after holding their shard for 4 s. `bench verify` gave no verdict: it had 90 s for its whole set-up, which did not suffice.

Not run: `marketplace`, one huge merchant, twice the ceiling, and the old code on the same machines.

### The scripts

Each of 40 generators would have scanned the billion orders twice for the audit, so `bench totals` now does that once. A rehearsal on 8 VMs found that, and that 320 COPY streams would exceed the shards' backends.

## The second run

The changes since aim at the slow machines: larger batches and fewer packets under a backlog, a wider clock, listings that do not refresh without end, and a growth that moves buckets only to the new shards.
One host cannot show what they gain, because a packet costs it 6 µs instead of over 100. So the same layout runs the old and the new code in turn, with 100 million orders to shorten the load. It should show:

1. whether the slowest VMs now serve more under a backlog, and what is next;
2. whether `rebalance` relieves them;
3. whether a growth ends, and the cluster recovers from a failover;
4. the traffic that the first run left out.

Commit 2b05e554, on new VMs of the same sizes. The old code ran first, and only once. No answer was wrong, and every audit passed. From here on, sending includes both processes of the tunnel.

| | Load 100 million orders | 01462cb1, seconds 40 to 70 | 2b05e554, seconds 40 to 80 | **2b05e554, four minutes later** | Add 8 shards at 80,000 ops/s |
|---|---|---|---|---|---|
| Operations a second | 2.2 million rows | 68,000 | 136,000 | **188,000** | |
| Work | | 1.2 million operations | 3.6 million | 3.9 million | 131 buckets |
| Time, s | 45, and 13 for indexes | 30 | 40 | 40 | Stopped after 151, with 124 moved |
| Limit, s | 2.4 | 0.6 | 1.8 | 2.0 | 5 |
| Half, 90% and the last had finished, s | 41, 43, 45 | 19, 23, 30 | 23, 31, 40 | 23, 30, 40 | About 45 and 125; the last did not |
| Typical request, ms | | 5.4 | 6.2 | 7.0; the echo takes 4.0 | 5.5 |
| Slowest 1%, ms | | 2,230 | 515 | 490; the echo's take 82 | 220 to 1,800; before, 250 |
| Database hosts, % of CPU time: computing, sending, on disk, taken by other tenants, waiting | | | 24, 21, 2, 5, 49 | 25, 23, 2, 7, 43 | |
| Proxy hosts, in the same order | | | 26, 17, 0, 10, 47 | 20, 19, 0, 10, 51 | |
| Requests in agents that wait for a batch, the page cache, PostgreSQL, a cut | | 2,432; 1,903; 436; 70 | 1,481; 3,676; 575; 49 | 1,183; 1,450; 687; 121 | |
| The slowest database VM lost, % | | 58 | 63 | 64 | |
| Why the last were last | | Slower machines | Slower machines | Slower machines: the three generators with the highest p99 lost 54 to 60% | Their sources were the slow VMs, whose moves yield to clients |
| Rejected, % | | 1.6 | 0.5 | 1.1 | 1,876 requests |

The page cache's count includes replies that are held after their statement has ended. The later closed loop ran while a `rebalance` had moved about 50 of 77 buckets, so warm-up and that relief are not separated.

1. **The same machines served twice the rate.** The slowest VM ran 50 to 80 batches a second instead of hundreds, and served 2,300 to 3,100 statements a second. The changes were not measured apart.
   An operation still takes 4.3 packets and 1,180 µs of CPU time, 460 of them in the tunnel. At that cost, 512 busy cores would give 430,000 ops/s, so the target needs a third of the packets and wake-ups as well as no slow machine.
2. **The slowest VM still sets the rate.** It had about 1.3 cores, of which the tunnel took 0.6. `rebalance` chose to relieve it, but moves yield to clients on exactly those machines: 45 of 77 buckets had moved after 100 s.
   It also planned to empty one shard completely, which was not investigated.
3. **Pages collapse.** From second 72 of the first closed loop, the rate fell from 175,000 to 30,000. The agent of the busiest listing had a slow refresh, and declined its pages.
   Each then probed the shards that it named, up to seven times: about 2,700 statements a second on every shard, which is the slowest one's whole capacity. A page now probes at most four shards; that has not run at full size.
   Pages beyond the cached rows waited up to 28 s for the proxies' 512 permits, while their cursors only got deeper. One huge merchant showed the same from its start, at 40,000 ops/s.
4. **`marketplace` fell from 9,400 to 1,500 ops/s** in 45 s, with a median page of 6 s. For each operation, 0.16 pages fell back to all shards, more than twice the pages' share of the mix.
   32 healthier VMs once gave 28,000 with 32eb72d9. The old code did not run here, so a regression is not excluded. Its load took 10 s for the rows of 10 million orders, and 35 s for their indexes.
5. **The growth no longer stalls**, and moved buckets only to the new shards, apart from the rest of that `rebalance`. A pair copied 8,000 to 29,000 rows a second. ADD COLUMN took 3.9 s, and caused one of two backlogs.
6. **The cluster recovered from faults**, after 40 s. With standbys and TLS, its cold closed loop reached only 38,000 ops/s, against 53,000 on the first run's VMs; ten primaries left slow machines in those minutes, and three drains timed out.
   At 50,000 ops/s, a pause stopped its shard's writes for 5.9 s and a partition for 3.8 s, although the elections took 1.0 s. The delay of 50 ms caused no switchover and no pause. The loss came 4 s before the end, and gave no figure.
   `bench verify` again gave no verdict, because its set-up had not ended when the faults began. The script now waits for it.

Not run: twice the ceiling, 10 minutes at any rate, and a second run of the old code.

### What would help next

| Option | Expected effect |
|---|---|
| An overloaded page waits, and never takes a more expensive path | Ends the collapses |
| The proxies of one host share their connections to an agent | 7.5 times the traffic on each link, so the pure ACKs end and requests coalesce. An [earlier trial](packets-per-operation.md) gained nothing, but had no grouping |
| A move away from a slow machine gets a share of it | `rebalance` and `shard add` end |
| Warm page caches and plans on a standby's agent | Shorter backlogs after a failover |

## The third run

Since the second, pages wait instead of querying all shards, and moves get a share of a slow source. One host has neither 64 shards behind each fallback nor VMs that lose CPU time in this way. The same layout should show:

1. whether the collapses of the standard mix, `marketplace` and one huge merchant have ended;
2. how the released 32eb72d9 does on the same VMs, which no run has measured;
3. with 1 billion orders: the ceiling, twice that load, a long open loop, and a growth;
4. a lost machine, and a verdict of `bench verify` under faults.

**Each figure is one run**, on the same 116 VMs, in the order of the columns. No answer was wrong, and every audit passed. Commit 32eb72d9 was measured with the new generator.

| Closed loop, 7,200 connections, seconds 40 to 80 | 15f9c8f1 | 32eb72d9 | **c9becdf5** | c9becdf5, 14,400 connections, seconds 5 to 25 | c9becdf5, open loop with aggregates |
|---|---|---|---|---|---|
| Orders | 100 million | 100 million | 1 billion | 1 billion | 1 billion |
| Operations a second | 31,000 | 213,000; 255,000 in the last 10 s | **222,000** | 272,000 | 150,000 |
| Work, million operations | 0.9 | 7.2 | 6.3 | 3.1 | 35.8 |
| Time, s | 40 | 40 | 40 | 20 | 240 |
| Limit, s | 0.5 | 3.6 | 3.1 | 1.6 | 18 |
| Half, 90% and the last generator had finished, s | 32, 36, 40 | 35, 36, 40 | 28, 34, 40 | 12, 15, 20 | 239, 240, 240 |
| Typical request, ms | 3.4 | 6.7 | 7.4; the echo takes 3.9 | 12 | 5.4 |
| Slowest 1% of a second, ms | 464; pages 34,000 | 355 | 467; the echo's take 61 | 675 | 274 |
| Database hosts, % of CPU time: computing, sending, on disk, taken by other tenants, waiting | 15, 16, 1, 3, 64 | 27, 25, 2, 3, 43 | 33, 28, 2, 6, 31 | 35, 30, 2, 7, 27 | 28, 25, 2, 7, 39 |
| Proxy hosts, in the same order | 13, 11, 0, 3, 73 | 22, 19, 0, 5, 55 | 27, 20, 0, 9, 43 | 32, 22, 0, 11, 35 | 18, 18, 0, 9, 56 |
| Requests in agents that wait for a batch, the page cache, PostgreSQL, a cut | 28; 2,780; 67; 0 | Not counted | 2,064; 824; 900; 0 | 4,553; 1,486; 1,596; 0 | 813; 468; 361; 0 |
| CPU µs per operation, and the tunnel's part | 4,369; 1,839 | 1,017; 392 | 1,189; 422 | 1,044; 366 | 1,457; 555 |
| The slowest database VM lost, % | 52 | 48 | 60 | 56 | 60 |
| Why the last were last | Waiting for one agent's leases | Slower machines | Slower machines: the two generators with the highest p99 lost 44 and 27% | Probably the same | |
| Errors in the whole run, % | 0.3 | 0.003, all in the first 10 s | 0.5 | 0.4 | 0.2 |

**The new code's ceiling is no higher than the release's.** It had ten times the data, and slower VMs at that time, so the pair does not show a loss either. It rejects the slow shards' excess with `53300`, which the release queues.
It used 17% more CPU time for each operation. Neither warm-up had the ahead-of-time caches.

### A livelock of the busiest listing's agent

The first column is the collapse again, and the counters of failed attempts now located it. All 3,000 `no_lease` failures a second came from one agent, whose VM was healthy. It counted 64 lapses a second, one for each publisher, for 50 s.
With five merchants it did the same at 2,700 ops/s, when almost nothing was written.

Pages reach the cache's event loop as tasks, and leases arrive on sockets. Netty 4.2 runs tasks for up to 1 s before it reads its sockets again, and a lease lasts 0.5 s. Once the waiting pages kept the task queue from emptying, every lease arrived expired.
Each waiting page visited all 64 shards at each retry, which sustained the queue. The longer waits and the further attempts that were meant to end the collapse made it worse. That explanation comes from the period of 1 s and the code; no profile was taken.

Commit c9becdf5 reads the sockets after 2 ms of tasks, stops a page's check at its first missing lease, and retries eight pages in a task. The three were not measured apart. That agent then counted under 2 lapses a second.
The earlier guess, that slow VMs sustain the collapse through the pages' fallbacks, explained only `marketplace`. No run on one host has shown this livelock, because its cost grows with the number of shards.

| 10 million orders | 2b05e554, on other VMs | 15f9c8f1 | c9becdf5, on 72 warm shards |
|---|--:|--:|--:|
| Five merchants, ops/s | 40,000 | 30,000, falling to 2,700 | 162,000, without an error |
| Their pages' p99, s | 44 | 31 | 4.5 |
| `marketplace`, ops/s | 9,400, falling to 1,500 | 30,300 | 29,800 |
| Its `place_order` p99, s | 29 | 23 | 16 |
| Its errors, % | | 0.7 | 1.3 |

Commit 32eb72d9 gave no figure for `marketplace`: its indexes were unfinished after 220 s, against 19 s, and the run was stopped.
In the last column, the hottest product's VM lost 50 to 60% of its CPU time, and up to 1,800 transactions waited for its rows. **After the load had ended, that shard ran only 23 statements a second**, and the generators closed 1,462 connections that still waited after 30 s.
Why the queue drained so slowly is not known. A run with `--escrow` did not fit into the budget.

### Load, overload and growth

| With 1 billion orders | Result |
|---|---|
| Load | Half, 90% and the last of the generators had finished after 357, 363 and 366 s, which is 2.7 million rows a second. The limit is 24 s. Indexes and VACUUM took 84 s |
| 480,000 ops/s offered for 20 s | 218,000 were served, 251,000 in the second half, and 0.2% of them rejected. The rest waited in the generators. The next run began normally |
| Add 8 shards at 120,000 ops/s, with three schema changes | 95 of 119 buckets had moved after 295 s, when the run was stopped. 115 million rows were copied, or 49,000 a second for each target; the limit is 300,000 |
| Its errors | 21,503, all `53300`. All but 135 came in the first 120 s, and 973 before the growth began |
| Its latency | The p99 was 239 ms before, up to 877 ms in the first 100 s, and 116 to 264 ms afterwards. The slowest write took 12 s. The schema changes took 5 to 8 s each |
| Its cutovers | 54 held writes for a median of 155 ms, and at most 1.2 s. No read took a cut |

The new share for moves from overloaded sources hardly applied: one slow VM's copies ran at 0.17 to 0.62 streams, and took 174 to 234 s against a median of 65 s.

### Faults

With standbys, TLS and 10 million orders. The cold closed loop had reached 96,000 ops/s after 30 s, and 49,000 were offered: one generator missed its start. The p99 of a second was 50 to 120 ms.

| Event | Write pause of its shard, s | Of the shard whose standby it has, s | All clients |
|---|--:|--:|---|
| A machine is lost | 1.65 | 1.3, and then 0.8 | A p99 of 1.2 to 1.5 s for 2 s; 178 errors |
| A slow machine causes a switchover, which was not planned | Not probed | Not probed | **The rate fell to 5% for a second**, with a p99 of up to 4 s for 3 s; 1 error |
| A machine pauses for 5 s | 2.9 | 1.2 | A p99 of up to 2.7 s for 3 s; 192 errors |

**The cluster recovered from each within 4 s**, against 40 s before. Pages wait for the missing shard's lease, and so fill the generators' connections, which delays requests for healthy shards too.
**`bench verify` again gave no verdict under faults.** It found no violation in 9,700 operations, but the script told it to stop when its host's generator missed the start, which was before the first fault. It now runs to the phase's end.

Not run: a partition, a delay, 10 minutes at one rate, and repetitions.

### What stands in the way

| Target | Measurement |
|---|---|
| 1 million ops/s | At 1,044 µs an operation, 512 busy cores give 490,000 ops/s. The tunnel alone takes 366 µs for four packets, more than the limit's 251. Without it, 678 µs would allow 755,000 |
| 420,000 ops/s without an error | The slowest VM serves 2,800 statements a second, with 1.6 cores of which the tunnel takes 0.6. That rate needs 6,500 on the busiest shard |
| A p99 of 25 ms plus the echo's | The slowest VM's echo has a p99 of 181 ms, and it holds a third of all requests in agents |
| Growth without an error | The same VMs reject statements at that rate without a growth |
| Writes resume in 1.5 s | 1.65 s, of which 0.75 s are the failover timeout |
| `marketplace` at 60,000 ops/s | [The hottest row's lock](marketplace.md#the-roofline) allows 33,000 to 49,000 |
