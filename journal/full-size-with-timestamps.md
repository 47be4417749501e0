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
