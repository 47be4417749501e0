# An empty page cache on 64 machines

Every figure is one run on 64 shard machines with 300 proxies. `docs/scale.md` has the set-up.

## Problem

A new cluster was offered 250,000 operations a second, below the 281,000 that it served a minute later. It served 92,000 for that
minute, with 724,000 errors, 12 packets per operation instead of 5, and 1.9 million refill queries where one refill is 640,000. A failover, or any DDL on
`orders`, starts from the same state.

Three loops fed each other. They are read from the code and the counters.

| Loop | Change |
|---|---|
| A miss queries 64 shards, one of them rejects it, and the listing stays empty | Refreshes queue in the agent, 512 for the whole cluster. That also covers a failover, where all listings query one cold shard |
| A lease lapses behind a busy event loop, the page is declined three times, and its proxy queries 64 shards | Eight attempts while a lease is missing. The proxies' own scatters queue too |
| Every waiting page probes the lost shard, and all probes arrive when it returns | No probe while the proxy knows that a machine is lost |

## The queue alone was not enough

| Version | Connections | Offered | Served | Errors | `merchant_page` p99 |
|---|--:|--:|--:|--:|--:|
| No queue | 28,800 | 250,000 | 92,426 | 727,000 in 85 s | 57 s |
| Queue, one scatter for each proxy | 38,400 | 200,000 | 127,101 | 145,000 in 96 s, with a partition and DDL | 68 s |

Packets stayed at 10 per operation. The wrong guess was that the refill was the load. It was the cursors: a generator uses its connections in turn, so with
38,400 of them 10,000 orders of the busiest merchant arrive between a client's two pages. A listing began with 256 rows, fell back to 1,024
after an invalidation, and grew only by inserts. Until then about a fifth of all pages were beyond it (calculated), and the queue merely made them wait.

A listing whose cursors miss is now read deeper, up to 4 MB. The depth is bounded by twice the listing's writes, so that a client that
jumps to page 5,000 of a quiet listing causes no such read.

| Cold start in a closed loop, no standbys | Connections | Seconds until 250,000 ops/s | Errors | Errors after second 10 | `merchant_page` p99 |
|---|--:|--:|--:|--:|--:|
| Queue | 14,400 | 14 | 17,411 | 11,971 in 60 s | 5.7 s |
| Queue and deep reads | 7,200 | 11 | 5,939 | 608 in 90 s | 1.0 s |

The connection counts differ, so this does not isolate the change. The first ten seconds still have errors. They are also the time in which 364 JVMs compile:
a proxy needs 330 µs per operation in its first 100 s, and 173 later.

## The deadlock detector took the agents down

An `ALTER TABLE orders` on an overloaded cluster waited for its locks. Every agent then used 2.6 cores while PostgreSQL was idle, stopped answering pings,
and about 24 shards failed over within three seconds.

No profile covers it. By the code, each waiter for a backend listed all 80 holders, as JSON, and each of 64 agents gathered all 64 lists every 230 ms. With 500 waiters on a shard
that is 4 MB for each list and 16 GB for each round (calculated). Now one node stands for a shard's pool, a shard lists its 128 oldest waiters, and an agent
pauses for 100 µs per gathered wait.

Sampling scattered statements for index advice was a smaller loop of this kind. A cached page counted as 64 shards' time, so slow pages were parsed
again: 21% of a proxy's Java samples. It now counts by its requests.
