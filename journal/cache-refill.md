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

## After a failover

Throughput stayed low for 12 s or more. The guess was that the cache dropped everything. A new lease had always invalidated only its own shard; the queries came from elsewhere.

| Cause | Found by | Change |
|---|---|---|
| **A resumed old primary marked its unfinished commit as a pending write after it had closed.** That never ended, so every page of the cluster queried the new primary | 16 machines kept four times their cache queries for 40 s. With 4 agents on one host: 2,833 refreshes in 9 s, long after the fault | A closed shard invalidates once instead. 181 refreshes in 6 s |
| Attempts that waited for the shard counted toward the limit of three, and a new lease rejects one more. So each waiting page queried all shards | Reading | They are counted apart, and a shared page has six |
| A page's probe was validated as a second read, conflicted with the restart, and made the page read a cut | The test for the previous row: 13 of 16 pages | The probe is not validated. 0 of 16 |
| No page is read during the outage, so the busiest listings were evicted as unread | Reading | A waiting page counts as a read |
| An inherited prepared transfer was a pending write to all tables | Reading | It covers the tables that it has locked |
| The old caching agent watched its listings again, and with two watchers a write only invalidates | 1,640 such writes in 10 s on one host | It evicts a listing that the routing places elsewhere. At most 176 in 8 s |
| A refresh of one shard that took 2 s made its pages query all shards | Reading | They probe that shard |
| With exactly 8 agents, a failover left 7 and switched to the local caches | Reading | The configured count decides |

The first row does not occur in every failover, and was missed until the others were fixed. Only rows with numbers were measured alone.

The same kind of mark made a slow machine slower. A batch of over 100 ms sent every page to its shard, and a VM that lost 63% of its CPU time got 2,388 statements a second where the median one got 1,350.
A batch waits for no lock, so it now has 1 s. The price is that reads of its buckets wait that long for a stalled disk. That gain was not measured alone.
