# Where the time goes

The main job at full size, on the code of commit 0d72f64d: 64 shards and 300 proxies on 122 VMs with 830 cores, and 8 more VMs to add.
[Scale at the third release](scale-at-the-third-release.md) has the set-up. The data is 2 million orders, not 40 billion, and fits in memory. There are no standbys and no TLS.
**Each figure is one run.** The VMs' speeds differ by up to a factor of two, and their network is a tunnel that uses their own cores. No answer was wrong.

## The table

| | Start | Load 2 million orders | Cold: 5 million operations | **Warm: 8 million operations** | Add 8 shards at 145,000 ops/s |
|---|---|---|---|---|---|
| Time, s | 22.9 | 9.7 | 52.8 | **51.1** | 95.8 |
| Limit, s | 6 | 0.4 | 1.5 | **2.4** | 2 |
| Machines that count | 122 hosts | 64 shards | 50 generators | 50 generators | 61 sources |
| Half had finished, s | 9.7 | Not timed; each COPY commits on all shards at once | 36.1 | 22.6 | 30.4 |
| 90% had finished, s | 12.1 | | 39.7 | 27.1 | 60.3 |
| The last had finished, s | 22.9 | 9.7 | 52.8 | 51.1 | 94.4 |
| Long tail, s | 10.8 | | 13.1 | 24.0 | 34.1 |
| Typical request, ms | | | 10 | 7.0; the echo takes 3.5 | 14; before, 3.7 |
| Slowest 1%, ms | | | 510 | 158; the echo's take 38 | 349 in the median second, and 16,300 over the run; before, 64 |
| Database hosts, % of CPU time up to the 90%: | | | | | |
| computing | 19 | 5 | 21 | 25 | 18 |
| sending | 1 | 1 | 8 | 10 | 8 |
| on disk | 1 | 0 | 1 | 2 | 1 |
| taken by other tenants | 4 | 2 | 11 | 10 | 12 |
| waiting | 75 | 92 | 59 | 52 | 61 |
| Proxy hosts, in the same order | 51, 1, 0, 5, 42 | 4, 1, 0, 3, 92 | 35, 7, 0, 12, 47 | 24, 12, 0, 13, 51 | 20, 9, 0, 11, 60 |
| Waiting for | Probably the proxies' JVMs | The one host that sends all rows, which was 45% busy | The cache's first fill, and a stalled agent | [Replies in transit and from slow VMs](#what-a-request-waits-for) | [Pages on cuts](#what-stands-in-the-way); moves yield to late statements |
| Why the last were last | Slower machines: the last two lost 40 and 33% of their CPU time. The next two run controllers, and ended with the last shard | | Slower machines: the last five lost 37 to 50%, the median 8% | Slower machines: the last five lost 28 to 63%, the median 10% | Waiting for another: the last five all moved buckets to one new shard, whose VM lost 49% |
| Errors | 0 | 0 | 8,509, all in seconds 5 to 15 | 0 | 606, all of merchant pages |

## How it was counted

- **Operations.** One closed loop of 110 s with 7,200 connections. Cold starts at second 0, and warm at second 50. A generator has finished when it has completed its equal share.
  The others kept running meanwhile, so the tail is that of a loaded cluster. Up to the 90%, the warm cluster served 338,000 ops/s.
- **Their limit** is 251 µs of CPU time per operation, spread evenly over 830 cores: the 126 of [one PostgreSQL](second-release-performance.md#cpu-time), the 40 of its generator, and 85 for one request and one reply in this tunnel.
  That is 3.3 million ops/s, or **ten times the measured rate**. Kiloshard used 626 µs: proxies 183, tunnel 145, agents 139, PostgreSQL 109, generators 47, others 3. At that cost, busy cores would give 1.3 million ops/s.
- **The other limits.** Start: a proxy host's measured CPU time on its 7 cores. Load: the 348 measured CPU seconds on 830 cores. Growth: about 1.3 million rows, at 100,000 a second into each of 8 shards.
  The first two assume today's code, and so overstate the limit.
- **CPU states** come from `/proc/stat`, through `benchmarks/monitor-host`. Sending is the tunnel's process and the interrupts; the socket calls count as computing. On disk is iowait. When warm, the disks were busy 26% of the time.
- **Requests** are the median over generators and seconds of each second's p50 and p99. The echo is a 64-byte round trip from proxy hosts to database hosts.
- **The growth** was meant to run at 70% of the ceiling. 17 of 50 generators missed their start, which left 43%. Three DDL statements ran from its second 30 on.

## What a request waits for

Of the 7,200 requests in flight in the warm phase, on average:

| Where | Requests | Measured by |
|---|--:|---|
| Generators, and their links to the proxies | 180 | The difference |
| Proxies, the network, the caching agents, and replies that wait until a cache has their write | 5,480 | The proxies' statement time, less the next rows. These four were not separated |
| Shards' queues and batches in the agents | 1,470 | `pending_requests`, less the next row |
| Running in PostgreSQL, or on its disk | 80 | The backends' process states |

An agent's one event loop ran 57% of the time, so a VM that loses half its CPU time has no slack. Over the whole loop, the median write took 20 ms and the median read 6 ms.
A write waits for its flushes, and for the agent that caches its merchant's listing.

**The machines mostly waited.** Less work per operation would gain little until they coordinate differently.

## What stands in the way

More load made it slower. With 14,400 connections the rate fell to 155,000 ops/s, where the code before the correctness fixes had reached 312,000. There was no error, but the median write took 148 ms.
The proxies took about 200 [cuts](../docs/fences-and-cuts.md#cuts) a second, and each holds the commits of `orders` on all shards for a round trip to the slowest.
The growth stalled with 100 to 200 cuts a second, from before its first DDL statement.

A second cluster, on slower VMs, ran a build with counters and switches. With 14,400 connections, 20 s each, in this order:

| Variant | Thousand ops/s | Cuts a second |
|---|--:|--:|
| Unchanged | 110 | About 200 |
| Without the [check of commit order](bugs/later-commit-seen-alone.md), which can give wrong answers | 214 | 0 |
| With it, 30 attempts at the cache before a cut, and no reuse of a cut's plan for pages | 99 | About 220 |
| Without the check again | 205 | 0 |

1. **The caching agent declines pages.** Without the check, about 550 a second were declined after over 1.5 s, first pages too. The code does that when a read of a whole listing outlasts the page's timeout.
   Only about 20 a second were declined at once, as cursors beyond the cached rows.
2. **A declined page of a busy merchant always meets a commit**, and so takes a cut. That halves the rate.
3. **During a growth, cutovers force cuts even without that check.** The second cluster grew at 164,000 ops/s, about 75% of its ceiling, with the check off. It took 500 cuts a second, fell to 8,000 ops/s,
   gave 4,736 errors (`53300` and `53000`), and rolled back two DDL statements. Its backlog reached 56 s and did not clear.

The first guess was deep cursors, and the second that the order check alone stalls a growth. The counters refuted both.

| Option | Outcome |
|---|---|
| More attempts, and no reuse of plans | Built and measured above. No gain, so dropped |
| Hold only the acknowledgements of one listing's writes | Not built. A client could read such a write, write another shard, and a page could show only the second |
| Read the shards twice, and compare the rows | Not built. A row that comes and goes between the reads escapes it |
| Count only commits inside the page's range, from the caching agent's changes | Not built. It is exact, but needs a new message and a history of rows, and fails while leases lapse, as in these overloads |
| Let a slow refresh catch up | [Built and kept](bugs/slow-refresh-never-catches-up.md). A third cluster reached 521,000 ops/s and grew without an error, but its VMs were faster |

That cluster still took about 160 cuts a second, half for pages that had waited at the cache and met a commit three times, and half for deep cursors. Its median write took 57 ms and its median read 8.
**Those cuts, and the slowest VM for which each one waits, are what stands in the way now.**

The runs found one other bug, which is [fixed](bugs/redirect-after-long-wait.md).
In the cold phase, at least two shards were unavailable for some seconds, which caused the `53000` and `08007`. One of them missed its heartbeats for 3 s, on a VM that lost 48% of its CPU time.
