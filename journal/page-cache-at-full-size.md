# The shared page cache at full size

## Problem

On 8 VMs, the agents' largest wait was a write's round trip to the agent that caches its listing. The plan was a design in which no write waits.
Then commit 01462cb1 ran on 64 shards with 1 billion orders, at 115,000 ops/s (one run):

| Measured | Value |
|---|--:|
| `merchant_page` p99 | 6 to 16 s |
| Pages read, against those that clients asked for | 10,300 and 7,400 a second |
| Change batches, against order writes | 42,300 and 31,000 a second |
| Requests waiting for the cache, against those waiting for a batch | 1,118 and 2,376 |

Three to five VMs lost half of their CPU time, and had 1,000 to 2,000 statements queued.

## Should writes wait?

A fresh page needs one of two things: each write tells a node that the page consults, or the page hears from every shard.
The counts are calculated for 15,600 ops/s on each shard, without pure ACKs. The echo on these VMs has a p50 of 3.5 ms and a p99 of 38 ms, so the slowest of 64 takes about 38 ms in the median.

| Design | Packets per operation, 64 shards | 1,024 shards | A write waits for | A page waits for |
|---|--:|--:|---|---|
| **The caching agent acknowledges each batch** | Up to 0.57 | Up to 1.1 | One round trip | Nothing |
| The same, with the row sent before the flush and the outcome after it | Up to 1.1 | Up to 1.6 | The longer of the flush and the round trip | The flushes of its listing, also on a slow shard |
| Closed timestamps between all pairs, every 5 ms | 0.82 | 13 | Nothing | The slowest shard |
| The same through √N aggregators, every 1 ms | 0.58 | 2.1 | Nothing | The slowest shard and aggregator |
| Closed timestamps on demand, one round of 30 ms at a time | 0.27 | 4.3 | Nothing | 1.5 round trips to the slowest shard |
| Timestamps closed ahead of time, every 20 ms | 0.2, and the changes | 3.3 | The lead time, on the clock | Any shard that is later than that |

Without the wait, the median page takes as long as today's slowest 1% should, and one stopped machine delays all pages. [Leases of 20 ms](slow-caching-agent.md#options) have that property too,
and raised the pages' p50 from 2 to 31 ms beside a slow machine. So the acknowledgement stays, and none of the others was built.

## The wrong guess

The first changes shortened the wait.

| Change | Reason |
|---|---|
| A reply waits only for commits and deliveries of its own shard key | It waited for any commit in progress on its bucket, and for any transaction's delivery there. At 64 shards one batch writes a good part of a shard's 16 buckets |
| The cache has its own event loop | Acknowledgements queued behind the shard's statements, and a busy listing took that loop's time |
| At most about 5,000 batches a second into one agent | At 1 million ops/s, the busiest listing would get about 12,000 (calculated) |

`benchmarks/slow-machine slow-200` ran on an otherwise idle 32-core host, two clusters at a time on 16 CPUs each, with a ceiling run of 25 s. Three alternating runs, in ms:

| | 01462cb1 | With the three changes (88a45afd) |
|---|---|---|
| Writes, p99 with the fault / without | 24/25, 30/55, 25/38 | 26/29, 24/28, 25/31 |
| Point reads | 17/16, 22/22, 18/17 | 19/17, 15/20, 17/17 |
| Pages, p99 with the fault | 218, 236, 220 | 201, 197, 189 |
| Ceiling, thousand ops/s | 26, 34, 35 | 30, 30, 36 |
| With 5 merchants: ceiling | 16, 29, 15 | 12, 30, 33 |
| With 5 merchants: pages, p99 with the fault | 1,245; 245; 182 | 173; 1,589; 205 |

They were not measured apart, and only the pages' gain exceeds the noise. But with 5 merchants, **both versions sometimes lost half of their throughput**. The wait was not the limit.

## A busy listing refreshed without end

Temporary counters showed the cause. 0.5% of the writes overlapped another write of the same row. The agent did not know their order, so it invalidated their shard.

1. The refresh read that shard's part of a deep listing, and all pages waited for it.
2. By its end the next invalidation had arrived. Up to half of the pages then showed a commit that began after them, and were read again.
3. A page beyond the cached rows waited for four refreshes that could never cover it, was declined, probed the shard, and started again. One agent declined 6,400 pages in 5 s.

| Change | Rule |
|---|---|
| Autocommit writes are ordered by their commit timestamps | A write that waited for a row has a higher timestamp than its holder, or follows it in the same batch. Only one that is observed after a later one invalidates |
| A transaction counts from the start of its commit | It holds its rows until then |
| A page beyond the rows ignores the refresh of some shards | |
| A listing keeps up to 262,144 displaced rows | A cursor's depth grows with the connections, and 16,384 rows missed up to 16% of the busiest listing's cursors (calculated). A refresh still keeps only 16,384, because a deeper one outlasted the pages' timeout on a slow shard |

`bench run --merchants 5 --connections 1500` ran for 14 s on 8 agents and 20 CPUs of a host with a load average of 60 to 80. Three alternating runs. The second build has all changes of this entry, and others to batches:

| | 01462cb1 | c4f1387a |
|---|---|---|
| Pages that the proxy read from all shards | 2,714; 2,967; 2,383 | 0; 0; 0 |
| The caches' shard queries | 11,035; 8,661; 15,056 | 176; 704; 400 |
| `merchant_page` p99, ms | 3,707; 3,963; 3,283 | 71; 92; 540 |
| Thousand ops/s, which also follow the host's other load | 25, 20, 24 | 64, 53, 15 |

## Slow machines with a backlog

None of these has a timing yet. They follow from the full-size run's counters.

| Change | Reason |
|---|---|
| A listing's query bypasses a queue with over 10 ms of delay | Every fill waited about 1 s in the slowest shard's queue. It gets a queue of its own and not the first position, so that refills after a failover cannot starve other reads |
| A machine that is listed as slow, and has a backlog in three reports, hands over its listings | They were about a quarter of its packets. A backlog alone is no reason, or the busiest listing would move from agent to agent |

## Renewals

A lease counted from the poll that its batch answered, which could be 275 ms old. So renewals came in pairs, and a batch with changes often needed a renewal at once. A batch now reports its poll's age,
and the lease counts from the batch. A new listing's watch was confirmed by those second batches, so a batch now also counts the watches.

At 1,800 ops/s, 8 agents have as many writes for each pair as the full-size run had. They exchanged 698 batches a second before and 501 after, for 486 order writes (one run each).

**Renewals and heartbeats still grow with the square of the cluster.** `benchmarks/simulate-limits` has 167 renewal messages for 1,000 operations at 256 shards, and 1,074 at 1,024.

| Option | Why it is not built |
|---|---|
| Three hubs fetch one renewal for all subscribers from each publisher, without those that have a delivery in progress, and subscribers poll the hubs | Linear, but at 64 loaded shards it sends more than it saves, and at 1,024 a hub gets 41,000 packets a second. Two hops also leave less of the 500 ms for stalls |
| Leases of many seconds, which a new primary revokes through the witnesses | It cannot tell which of a silent subscriber's terms is the current one |
| Heartbeats only while a connection has a pending call or holds a transaction | Sound, but it changes how every role detects a lost peer |

## The busiest listing's pages

With 300 proxies, each page costs the caching agent two packets: 56,000 a second for a merchant with 44% of 1 million ops/s.

| Option | Verdict |
|---|---|
| Replicas of the listing | Each write waits for all of them |
| Parts by ranges of shards | Every part gets every page, and the parts need one start time |
| **Relays forward the pages in groups of 2 ms** | No rule of the cache changes. At 2,500 pages a second for each relay, the caching agent has a fifth of the packets (calculated) |

One host cannot show the gain. A build whose thresholds made most pages use a relay passed `bin/verify` with 4 agents: 469,972 operations and 57 faults, during moves and resizing.
So did one that also throttled above 20 batches a second and sent half of the listings' queries to their own queue, with standbys: 395,892 operations and 59 faults.

## What remains

- A new epoch of a shard, also after a planned switchover, costs each listing one query. Keeping the rows needs proof that the old primary delivered every commit up to the new one's first counter.
- A DELETE, or a write to a listing with a further condition, still invalidates its shard.
- First fills still take one query for each listing and shard.

## A wrong test

`LeaseRevocationTest` failed with the new interleavings. At 01462cb1 it also fails for 6 of 3,000 seeds. It compared pages that the agent had marked as rejected, which every proxy discards.
Without those, 4,000 seeds pass. The three seeds of `ListingHandoverTest` had stopped failing without their rules, and were searched again.

The skip let a cache pass that rejects every page, so each simulation now ends with a page that must be accepted. Each pinned seed fails without its rule, but such seeds are rare:
about one in 20,000 for the late pending write. That rule therefore also has a test without a seed.
