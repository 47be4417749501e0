# A global index that agents feed from an outbox

## Problem

The page cache answers 10,000 merchants, but not millions: on the `long-tail` variant it saved only a quarter of the shard queries, and
a miss reads every shard's disk. The first global index did not help much. A proxy committed an entry before each row, and a page read its
entries and then up to 20 shards, which made 2.35 messages per operation on 64 machines. Commit 635fd07 holds it.

The roofline of a page is one message and one B-tree leaf. That of a write is no second commit before its acknowledgement.

All timings here come from 5 cores of a host with a load average of 70 to 145. Counts are exact; rates and CPU times are rough, and
consecutive runs of one design differed by 50%.

## How changes reach the entries

| Option | Verdict |
|---|---|
| Row and entry in one transaction | Not built. Every write would be a cross-shard commit |
| Entry first, as before | An entry with columns would have to be marked before each UPDATE, and confirmed after it: three durable writes |
| Logical decoding | Not built. It needs no trigger, but PostgreSQL 15 loses slots at a failover, and a DELETE would need the old index columns in the replica identity |
| The write returns its entry, and the index's agent merges it into pages | Not built. It needs the outbox anyway for crashes, and an order between two writes to one row, which replies do not have |
| **A trigger records the key in an outbox; the agent reads the row again** | Chosen. The outbox is a sharded table, so commits, failover, moves and backups treat it like the row |

Reading the row again makes a record idempotent and independent of its order. An entry's version is its bucket's ownership epoch, the
agent's epoch and a counter. Only a delayed older store makes versions and tombstones necessary.

The trigger also covers what a proxy could not see: cascades, writes inside WITH, user triggers. Those refusals are gone, and so are
about 900 lines of planner, operator and COPY code. An index without INCLUDE now uses the same mechanism. One from catalog format 1 is
unused until a starting proxy has rebuilt it.

## How a page stays exact

The entries are 100 to 400 ms behind. The commit observer, which already feeds the cache, therefore publishes a *lag*: this shard has a commit to
this merchant that the entries may lack. It travels under the shared cache's leases, so the write's reply, and any read that shows the
write, waits for its delivery. Pending writes and the age of cross-shard commits work as [for the cache](page-cache-isolation.md).

| Option | Verdict |
|---|---|
| The proxy reads the entries, then asks the agents whether they lagged, and otherwise scatters | The commit "Add covering global indexes that a second message confirms". Replaced before it was measured: a page costs two messages in turn, or one per agent, and one write sends a merchant's pages to all shards |
| Wait until the lag ends | A busy merchant always lags, and the wait exceeds the latency limit |
| **The agent with the entries replaces those of lagging shards by queries** | Chosen. It reuses the cache's merge of stale shards. Entries without all columns are replaced in the same way |

The last entry that was read bounds the rows of the shards that were not queried. It may itself be outdated, so the merge needs one row more than the page.

A partition's hash now has its value's bucket in the low bits. A source then knows from the hash alone which agent has the entries, and that agent
registers one watch per bucket instead of one per merchant. A watch per merchant would cost each cold page a message to every agent.

`IndexReadTest` and `PageIsolationTest` run the production classes under random delays, moves and broken connections. Each rule was removed in turn.

| Removed | First failing try of 400 |
|---|--:|
| The wait for pending writes | 5 |
| The lag of a shard that has gained buckets | 9 |
| The lags that a new watch receives | 13 |
| The additional row | 203 |
| Lags that begin during the read; the lag before entries of an unobserved commit; repeating a round that missed an exported bucket | None, so each has an example test |

The cluster tests found two faults. After a restart, a shard counts as stale until a query has checked the proxy's commit counter. With all shards
stale the page was declined, so that query never ran, and the index stayed unused. And the size check of an entry passed or failed with
the trigger's plan: a generic plan sees the compressed value. It now measures the binary form too. Later, an online build failed as the victim of a deadlock with a
write to two shards, so its catalog steps now retry.

`bin/verify --skip-schema-changes` has a covering index in every round. It ran twice without a violation: 684,292 operations through 43 faults and 56 bucket
moves, and with standbys 576,773 through 22 faults, 49 moves and 7 switchovers. `index verify` found no difference in a million rows under load.

## Designs compared

`long-tail`, 1 million orders, 200,000 merchants, 16 shards, one agent, 256 connections, closed loop, one run of 6 s each. No answer was wrong.

| | Cache | Index | Index with INCLUDE, before and after the others |
|---|--:|--:|--:|
| Shard queries per merchant page; a scatter needs 16 | 12.3 | 5.6 | 1.3, 1.3 |
| Shard statements per operation, the feed's included | 2.01 | 1.70 | 1.39, 1.38 |
| Operations per second | 5,277 | 6,465 | 5,486, 8,171 |
| PostgreSQL µs per operation | 242 | 257 | 254, 211 |
| The same for merchant pages alone | 223 | 276 | 50, 69 |
| The same for `place_order` alone | 151 | 348 | 289, 314 |

Change batches between agents add 0.03 messages per operation to the last column. With 8 event loops, each of which counts as an agent, they add 0.25, nearly one per
write, for 1.62 in all. That misses the target of 1.5. About 0.26 of it are the claims of the unique order number (calculated). That run came after the changes
[below](#the-cost-of-a-write), and had 10,909 operations a second at 187 µs.

With 16 shards in memory, the index gives its gain on pages back on writes. It pays with more shards, because the cost of a
cache miss grows with their number, and without memory. For that, the shards had 64 MB of buffers in all and 64 MB of page cache in a memory
cgroup. Eight clients read the first pages of 1,200 different merchants with 20 to 2,000 orders, after a VACUUM:

| | Database files | Disk pages per page | Pages per second |
|---|--:|--:|--:|
| Cache, which always missed | 892 MB | 50.0 | 529 |
| Index with INCLUDE | 1,412 MB | 1.3 | 1,528 |

The cache stays the default, because an index adds half to the storage and doubles the cost of an INSERT. The score against one PostgreSQL was
not measured. In a closed loop on the same cores that server ran 21,511 operations a second with 126 µs each, so the target is missed here.

## The cost of a write

CPU time of one backend for 20,000 inserted rows in a loop, in µs per row. The changes add up.

| Variant | µs |
|---|--:|
| No trigger | 12.4, 13.3 |
| First version | 37.8 |
| Conditions in IF instead of WHERE | 35.2 |
| No WHEN clause, which PostgreSQL parses for each statement | 29.2 |
| No random record ID. The outbox now uses the WAL position | 22.5 |

Storing an entry takes 14 µs more. The 140 µs that the cluster showed are therefore mostly fixed costs: a round is three batches and two flushes on
each shard, which at 5,000 writes a second served 30 records. A shard with fewer than 48 lags now skips three rounds in four, and the feed
uses generic plans. The table above predates both, and neither was measured alone.

## Rounds on a shared host

All 64 shards of a host started their rounds at once. At 20,000 operations a second, a separate client's transfers were grouped by their start within the 400 ms cycle:

| Median and p95 in ms, one run each on a busy host | 0 to 20 ms | 20 to 40 | 40 to 60 | The rest |
|---|---|---|---|---|
| All at once | 30, 64 | 25, 66 | 18, 44 | 7 to 12, 16 to 40 |
| **A slot of 3 ms for each local shard** | 12, 28 | 11, 26 | 11, 32 | 10 to 14, 25 to 42 |

A source reads in its own slot, and all senders store in the target's slot, so entries still share batches. The price is a lag that lasts up to 192 ms longer with 64 local shards, and
no longer with one. The closed loop had 41,370 operations a second before and 41,647 after. Idle priority for the feed was not tried, because a saturated host would never empty its outboxes.

## Size, and packing

One PostgreSQL, 1 million entries with a 60-byte note, inserted in time order. A packed row holds an array of 12 adjacent entries. Buffers include
two inner index pages, which stay cached.

| Layout | Bytes per entry | µs per page | µs per stored entry | Buffers per page |
|---|--:|--:|--:|--:|
| The table's own index | | 38 | | 23.1 |
| **One row per entry, read by an index-only scan** | 411; 157 without INCLUDE | 14 | 14 | 4.1 |
| The same after 0.25%, 0.5% and 2% of uniformly chosen entries were updated | | | | 6.9, 9.6, 19.6 |
| Packed | 224 | 84 | 32, without splits | 6.8 |

Packing halves the size and needs no VACUUM, but a page costs six times the CPU, and several agents would have to split rows concurrently. It was
rejected. Autovacuum instead runs after 0.5% of the entries, which averages 5 uncached pages under uniform updates, and fewer when updates
favour recent orders. Each VACUUM scans the whole B-tree, so on a shard with hundreds of millions of entries this choice should be measured again.

The local index keeps its INCLUDE list, so that the catalog shows what was declared. That brings the total to 500 bytes per order.

## The largest merchants

Several entry buckets for one merchant were considered. But a merchant with a share p of W writes a second lags on about 0.07 × W × p shards
(calculated), which is 33 of 64 at the share where its entries would add a quarter to a shard. Its entries would rarely be usable. Such a merchant
therefore has none: its rows stay split over the local indexes, the cache serves it, and its writes skip the outbox. A build chooses these merchants from a
sample of one shard. Their date ranges and filters still query every shard.

## Removing tombstones

Tombstones used to stay until a REINDEX. One can go once no older store of its entry can still arrive: from a connection that timed out, or from
an agent that paused after reading the row and has since been replaced. Only the last option was built.

| Option | Verdict |
|---|---|
| A retention period, and a deadline in each store | Exactness would depend on clocks, and pages would skip hours of tombstones |
| A catalog change before each sweep | It needs every shard, and makes all of them lag for all merchants |
| The highest removed version, for each pair of entry bucket and row bucket | Up to a million rows that must move with the entries, and a probe for each store |
| **A generation in the entry shard's agent** | Chosen. It stores nothing |

A feed notes the generations that it knows *before* it reads rows, and sends the target's with each store. A shard refuses any other, and replies with its own; the feed then
reads again at once. A sweep notes the oldest running transaction, starts a generation, waits for the admitted statements, and deletes the tombstones from before that
transaction. Every later store was therefore read after those rows were deleted. A restart or a bucket's activation also starts a generation, since another agent may have swept.

A generation costs each sender one refused store. If 256 shards swept at random times, most rounds would meet one (calculated), so all sweep at the same multiples of the interval, and only if they
have a tombstone. A partial index finds them.

## Left open

- A merchant that grows after the build is split only by a REINDEX.
- One unreachable entry shard stops a source's whole round, so all its merchants lag until that shard is back. Pages need that shard's rows anyway.
- While a source builds a new index it alternates with the ready ones, but a build inside a transaction makes it lag until the last entry is stored.
