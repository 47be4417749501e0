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
