# Rejecting requests under overload

## Problem

The agent rejected requests only at 8,192 pending ones per shard, or after 5 s in a queue. Clients have
one request in flight for each connection, so with fewer connections than that, overload became
latency and never an error.

## Choice

A lower fixed limit would also reject during a burst, a slow `fsync` or a failover, when requests should
wait. `OverloadDetector` therefore rejects only when a backlog has lasted for a second while batches
kept completing, at least 256 statements are queued, and the oldest has waited 500 ms.

## Measurement

One shard, one proxy, 4,000 pgjdbc connections, and an open loop of
`SELECT md5(repeat(k::text, 700000)) FROM t WHERE k = 1` for 10 s, timed from the intended send times.
One run each, both versions at the same time on a busy host. Capacity was about 1,600 statements a second.

| Offered per second | Version | Goodput | Success p50, p99 (ms) | 53300 p50, p99 (ms) | Peak agent memory |
|--:|---|--:|--:|--:|--:|
| 3,000 | Before | 1,675 | 4,107; 7,912 | None | 293 MiB |
| 3,000 | After | 1,613 | 695; 1,172 | 5; 112 | 311 MiB |
| 5,000 | Before | 1,432 | 13,145; 24,708 | None | 354 MiB |
| 5,000 | After | 1,462 | 1,650; 2,936 | 213; 1,092 | 290 MiB |

A first attempt with `pg_sleep(0.002)` overloaded nothing at 6,000 a second.

The queue overshoots, because it grows for 500 ms before its oldest statement shows the delay.

## Transactions, proxies and agents

That rule left three bottlenecks. Transactions waited 5 s for a backend, so the pool's queue now has the
same detector. A proxy or agent that is out of CPU has its backlog in socket buffers, where no queue
length shows it.

| Signal for a CPU-bound process | Why not |
|---|---|
| Statement latency | A lock wait or a large query looks the same |
| A fixed limit on statements in progress | 2,000 cheap statements are healthy, and 200 expensive ones are not |
| The delay of work that costs nothing | Chosen: the lateness of a timer on the proxy's loop, and the round trip of an empty request to the agent |

Only the last was built. `ConcurrencyLimiter` turns that delay into a limit on statements in progress,
which keeps the bottleneck busy. Neither timer nor probe runs on a loop with fewer than 64 busy sessions,
or 300 proxies would send more probes than statements.

The first version judged a scatter by its first shard only. Shards and agents then rejected parts
independently and the other parts were wasted: a closed loop of 4,000 connections completed 492
statements a second, against 827 with 100 connections. A scatter now checks all its agents first, and
skips a shard for 100 ms after a rejection.

These runs compare `f79f8d1` with its parent on 4 shards, 2 agents and one proxy. The load is an open loop
at three times the rate of a small closed loop, and the last 10 s count. They are single runs at a load
average of 20 to 65, so goodput is not comparable between rows. `-Xint` made the agent or the proxy the
bottleneck.

| Bottleneck, connections | Version | Offered/s | Goodput | Success p50, p99 (ms) | Most frequent 53300: p50, p99 (ms) | Peak proxy, agent memory (MB) |
|---|---|--:|--:|--:|--:|--:|
| Backends (transactions of 100 ms), 3,000 | Before | 1,500 | 475 | 6,515; 9,438 | 5,237; 8,470 | 328, 558 |
| | After | 1,500 | 476 | 644; 720 | 4; 30 | 210, 480 |
| Agent (reads on all shards), 4,000 | Before | 3,447 | 390 | 9,027; 11,787 | 7,302; 11,150 | 719, 256 |
| | After | 3,921 | 1,734 | 347; 620 | 1; 32 | 503, 229 |
| Proxy (merges of 200 rows), 2,000 | Before | 744 | 355 | 12,742; 14,679 | None | 542, 381 |
| | After | 1,035 | 393 | 961; 1,924 | 181; 542 | 539, 373 |

Goodput settled after 3 s for backends, 8 s for the agent and 12 s for the proxy. An overloaded proxy's
error waits for the loop like everything else. A closed loop of 2,000 connections on a cluster that had just
started got no error, at a p50 of 87 ms and a p99 of 229 ms.

## A shard that does not answer

A client that uses all shards soon has every connection waiting for the one that is down. Failing at once
would turn each restart into errors. The proxy now waits as long as the restart or failover that could end
this kind of outage, and counts the silence before a heartbeat timeout as part of it.

Writes of 32 closed-loop connections to 4 shards during a pause of 16 s, one run each:

| Paused | Before | After |
|---|---|---|
| A shard | About 100 writes every 5 s throughout | Nothing for 3.7 s, then 1,700 to 3,500 a second |
| An agent with 2 of the shards | Almost nothing for 13 s | Nothing for 3 s, then 1,200 to 6,000 a second |

Two steps were not enough by themselves. Refusing new and queued work for a silent PostgreSQL freed the
readers, but all 32 writers were still blocked when a pause of 7 s ended, behind batches that had been sent.
`StallDetector` therefore also ends the agent epoch. One limit of 3 s for every outage made a killed agent
visible, since its JVM took up to 3.7 s to serve on that host. A refused connection now gets 5 s.

## A short stall of a busy shard

At 6,500 statements a second, a paced shard's queue can stay above 64, so the backlog had always "lasted for a second". One stall of 500 ms then caused rejections, and one of 1.3 s filled the
8,192 pending requests. This is read from the code, and `OverloadDetectorTest` has the case. The queue must now be long and old for 3 s before the first rejection, and the limit is 16,384.
The price is that a real overload is shed about 3 s later. The gain was not measured alone.
