# Pages under overload

## Problem

Commit 2b05e554 ran on 64 shards with 300 proxies. Five of the database VMs lost about 60% of their CPU time. Each figure is one run.

`marketplace`, which has a global index, fell from 9,400 to 1,500 ops/s within 45 s. Its pages had a p50 of 6 s and a p99 of 46 s.
With 5 merchants, the rate reached 40,000 ops/s, but pages had a p99 of 44 s.

| `marketplace`, all machines | 0 to 10 s | 10 to 20 | 20 to 30 | 30 to 40 |
|---|--:|--:|--:|--:|
| Statements a second on the shards | 35,400 | 38,100 | 34,200 | 35,600 |
| Of these, reads at a timestamp | 10,500 | 13,200 | 22,100 | 16,000 |
| Attempts at a page that the agents began, a second | 1,070 | 2,170 | 1,140 | 1,770 |
| Requests that waited for their timestamp | 283 | 331 | 1,617 | 3,294 |
| Requests that waited for a cut | 0 | 2 | 63 | 689 |

Clients got 346 pages a second on average. **The shards' work stayed constant while the clients' rate fell to a sixth.**

| From 10 to 45 s | Median shard | Second slowest | Slowest |
|---|--:|--:|--:|
| Statements a second | 507 | 703 | 1,493 |
| Of these, reads at a timestamp | 241 | 241 | 318 |
| Leases that it revoked, a second | 4 | 32 | 64 |
| Requests that waited for a batch | 1 | 65 | 683 |

The slowest shard got three times the median's statements, and half of the median's were pages that queried all shards.
The proxies' logs have about 10,000 slow pages. Half of them had used one or two shards, and their median merchant had two rows. The 2,688 that had used all 64 took 24 s in the median, for one row.
So the slow pages were not those of busy merchants.

## The loops

No metric tells why a page was declined. The reasons below come from the code, and from temporary counters in the [reproduction](#reproduction).

| # | Loop | Evidence |
|---|---|---|
| 1 | **A page needs all leases for its whole duration.** A backlogged agent renews late, and each lapse rejects every page in progress on that subscriber, whichever shards it needs. A revocation repeats them too. The repetitions query the slow shard again if it lags | 3 to 6 attempts for each page at full size. In the reproduction, about 440 lapses in 20 s wherever the rate had collapsed, and 28 to 154 elsewhere |
| 2 | **A page without a lease probed the slow shard** after 250 ms, up to seven times | 2,437 probes for 416 pages in one reproduction. At full size, the counters cannot tell probes from queries for a lag in the slowest shard's 1,000 extra statements |
| 3 | **Waiting ended in a query of all shards:** after 100 ms for an index watch, after 2 s for a lagging shard or a listing's fill, and after six rejections or seven probes | 240 such rounds a second at full size. In the reproduction, 80% of the fallbacks came from the watch. There are only 1,024 watches, so at full size they explain at most the first seconds, and the handovers |
| 4 | **That query escalates.** The slowest shard refuses a timestamp that is half a second old, all 64 are queried again, and the third refusal leads to a cut, which holds the writes of all shards | The last two rows of the first table. The proxies counted half as many fallbacks as the shards saw rounds |
| 5 | **One slow entry shard prolongs the lags of all shards**, because a feed's round waits for all its stores. More pages then query lagging shards, and a merchant that lags on four gets a listing, which costs 64 queries | From the code only. No metric has the lags |
| 6 | **A deep cursor stays deep.** An invalidation cuts a listing from 262,144 to 16,384 rows. Pages beyond them get 39 scatters a second from their agent, and the rest from the proxies. Inserts push a waiting client's cursor further down | With 5 merchants, reads at a timestamp rose from under 1,300 to 12,600–22,200 a second, and cuts followed. In the standard mix they rose from 250 to 16,000–31,000 |

The proxies' 512 permits do not protect the slowest shard from loops 3 and 6, because a permit expires after 500 ms.

Pages were not the only cause. `place_order` had a p99 of 29 s. On the slowest shard, 497 requests waited for a backend and 121 for a row. That was not investigated.

## Changes

They change only how long a page waits and which path it tries next.

| Change | Loop |
|---|---|
| A declined page probes at most four shards | 2 |
| A page waits 1 s in the agent for a lease, instead of 250 ms | 2 |
| It waits 1 s for an index watch, instead of 100 ms, and the proxy then asks again | 3 |
| At its timeout, an indexed page names the lagging shards that have not replied. A listing's fill names its slow shards, unless all or none have a pending query | 3 |
| The proxy repeats a shared page until that has cost as many messages as there are shards, for up to 30 s. With 64 shards that allows 64 attempts instead of 6, or 31 probes instead of 7 | 3 |

The price is that a lagging shard whose query always takes over 2 s is queried for up to 30 s before the fallback. The entries' query covers the rows of all shards, so it usually reaches the timeout first, and that still leads to the fallback at once.

## Reproduction

`marketplace` ran on 8 agents and 2 proxies, with 200,000 orders, 50,000 merchants and 400 connections in a closed loop. One machine was stopped for 45 ms of every 50, and another for 300 of every 500.
The cluster had 26 CPUs of a shared host, whose load average was 55 to 110 for the first pair and 23 to 34 afterwards. Old and new runs alternated, each on a new cluster. Both have the limit of four probes. No answer was wrong.

| | Before | After |
|---|---|---|
| **First 20 s** | | |
| Fallbacks to all shards, a second | 24, 26, 30 | 6, 3, 7 |
| Reads at a timestamp, a second | 180, 216, 246 | 51, 29, 50 |
| Probes | 2,437; 804; 639 | 784; 453; 1,639 |
| Pages | 416, 723, 764 | 1,128; 896; 621 |
| Pages' p50, s | 9.0, 3.5, 3.0 | 1.3, 0.9, 3.6 |
| Pages' p99, s | 20, 18, 20 | 15, 19, 20 |
| Ops/s | 1,178; 523; 520 | 1,103; 691; 994 |
| **A second run of 20 s on the last two clusters** | | |
| Fallbacks, a second | 34, 36 | 16, 5 |
| Pages' p50, ms | 153, 66 | 38, 323 |
| Pages' p99, s | 9.3, 4.5 | 6.0, 20 |
| Ops/s | 1,964; 2,195 | 2,535; **843** |

Without a fault, the old code ran 12,320 ops/s. The operations that needed a slow shard also got `53300` in every run, and `53000` in some runs of both versions.

**The fallbacks fell by a factor of two to nine. The rate and the p99 show no certain gain, and the collapse remains.** In the run with 843 ops/s, the leases kept lapsing: 460 times, against 34 to 139 in the other three.
Whether the changes prolonged that state is unknown. They send more queries for lags to the slow shard in the first 20 s (1,269 to 1,779, against 287 to 751), because pages that used to fall back now use the index.

The changes were not measured apart. A fallback costs 8 queries here and 64 at full size, and the larger retry limits hardly apply to 8 shards. Nothing was measured at full size, or for loop 6.

## Wrong guesses

- That lags on over 32 shards sent busy merchants to all shards. The pages that used all shards had almost no rows.
- That the probes kept the leases lapsing. With 70% fewer of them, the first pair of runs had as many lapses: 422 and 457.

## Recommended design

In this order. The first two change rules of exactness, so they need the simulations' proofs and a history check.

1. **A missing lease makes one shard stale, instead of rejecting the page.** An indexed page already replaces a lagging shard's entries by a query. It should do the same for a shard whose lease has lapsed or was revoked, and keep the rows that it has from the others.
   A lapse should then be an observation gap of that shard only. The open problem is a transaction that wrote the merchant on that shard and another one, so the stale shard's query should read at the page's timestamp.
   Each page would then query the slow shard, so its queries must travel in groups: one statement for all waiting merchants of a subscriber.
2. **A refused timestamp repeats one shard's call, and a page never takes a cut.** The fallback should ask the shards to retain its timestamp from the first refusal on, as a long query does. That ends loop 4.
3. **Renew leases off the shard's event loop.** Subscribers already have their own thread, but a publisher answers polls behind the backlog that makes it slow. The slowest VM's echo had a p99 of 261 ms, so this alone would not end the lapses.
   The publisher must still grant no lease ahead of an unpublished commit.
4. **End a lag when its own entry shard has stored it**, instead of at the end of the round. That confines loop 5 to the slow shard's merchants.
5. **Keep a deep listing's rows when one shard is invalidated**, with a bound for each shard up to which its rows are current. A deep page then queries that shard from its cursor, which is one query instead of 64.
6. Count declined and rejected pages by reason, and the lapses. Each loop above took a temporary counter to see.
