# Merchant pages: scatter, agent cache or global index

## Problem

A merchant page queries every shard. Even at a few rows per shard, its cost grows with the shard count,
so adding shards adds no capacity for it.

## Options

All three are in the code. `benchmarks/page-designs` compares them.

| Design | Shard queries per page | Cost to a write |
|---|---|---|
| Scatter: one message per agent, which merges small first fetches (`page_cache_heap_percent=0`) | One per shard | None |
| **Agent cache**, the default | One per shard written since the last read. The main job has 4.2 order writes per page | One more RETURNING column and a hash lookup; not measured alone |
| Global index (`WITH (global = true)`) | One, plus at most one per row of the page | A second durable write before each INSERT |

## Measurements

The main job in a closed loop: 2 million orders, 10,000 merchants, 512 connections, 32 cores, 5 to 7
measured seconds. Each cell has thousands of operations per second, and in parentheses the CPU µs per
operation of all processes. The scatter's writes still return the additional column.

| Shards, host | Scatter | Cache | Global index |
|---|---|---|---|
| 8, idle, alternating | 73.8 (249), 81.8 (232), 84.8 (226) | 77.6 (241), 82.5 (228), 86.3 (223) | 73.2 (253), 72.6 (254), 79.4 (248) |
| 64, idle, one run | 34.4 (534) | 42.5 (384) | Failed, see below |
| 64, busy | 16.9 (575), 20.5 (526), 17.8 (551) | 35.6 (378), 26.9 (456), 30.3 (377) | 25.0 (469), 25.9 (501), 27.3 (481) |
| 256, busy | 4.2 (773), 6.6 (666), 7.0 (1,393) | 22.9 (469), 15.5 (805), 18.2 (643) | 14.1 (628), 14.7 (793), 14.7 (554) |

The idle rows are commit ef914f6. The busy rows are e97c2a3, with a load average between 40 and 110
that includes other work, and one design after the other instead of alternating. They give the order of
the designs and no more; at 256 shards the CPU figures do not even give that. No run had a p99 under 25 ms.

In the idle 64-shard run, the load generator exited with a failure on the global index's cluster, and the
script discarded its report. Whether it saw an error or a wrong answer is unknown. Six later runs at 64
shards and three at 256 had neither, and after three of them the entry and row counts were compared and
equal. The script now prints the failure. Six more runs of that commit and five of `f72fc7b`, each straight after an index
build on 64 shards of a smaller VM, did not reproduce it either.

At 8 shards the scatter is as good as the cache. The global index beats the scatter from 64 shards on,
and the cache nowhere. It should win when listings are too many to cache; that was not measured.

## The cache

- **Invalidate, and query the changed shard again.** This was the first design, and remains the fallback of
  [applying writes](#applying-writes).
- **The write returns its merchant.** `UPDATE … WHERE buyer_id = $1 AND order_id = $2` does not name one,
  so the proxy appends a RETURNING column. PostgreSQL 15 returns only new values. A subquery for the old
  value reads the statement's snapshot, which is wrong after a concurrent update, so assigning the column
  invalidates the whole table on that shard.
- **One entry serves all pages.** Keyed by the full statement, following pages would rarely hit, because
  every insert shifts their cursors. The entry is the query without its keyset condition.

Shard queries per page with a single merchant, which is the worst case for invalidation (64 shards,
64 connections, each variant alternating with the first):

| Variant | Queries per page |
|---|---|
| First version | 11.0, 11.9, 11.5, 13.0, 11.6, 11.8 |
| Readers share in-flight queries, refreshes ask for fewer rows, and each refresh shrinks an entry by an eighth (ef914f6) | 18.3, 18.6, 16.3 |
| The same, but an entry shrinks by one row and doubles when a cursor lies beyond it (fc120ee) | 6.2, 5.6, 6.2 |

The wrong guess was that following pages stay near the start. On a busy merchant, many inserts arrive
between a client's two pages and push its cursor deep, past an entry that shrinks quickly. The gains of
sharing and of the smaller refreshes were not measured apart.

## Applying writes

At 42,000 operations a second, leaving merchant pages out of the mix saved 34 µs per operation, an eighth of
the total. They caused 6.8 shard queries each, which was 31% of all statements.

- **Shared rows.** An entry was one byte array, which each refresh copied four times: 74% of the agent's
  allocation. It is now one array per row, and a refresh finds positions by binary search.
- **The write returns its row** in the columns and formats of the listing that is being read, so PostgreSQL still
  does all formatting. Reads earn the credit for this, so a table that is only written pays nothing. Entries may
  now be 1,024 rows deep instead of 256. Together that gave 2.0 queries per page, 35 s after a cold start.
- **Two writes can be acknowledged in another order than they committed.** Finer rules by row key were
  considered, and each had a counterexample with three writes. The rule that remains is that a write which
  overlapped any other write to its partition and shard only invalidates. By calculation that is 5% of writes.
  That was too many, and [a finer rule](cold-caches.md#agents) replaced it.
- **A partition's hash is not enough any more.** A collision used to invalidate too much; now it would add a
  foreign row. The value is compared too.
- **The row may be outside the reader's buckets** if the reader's routing is stale. The first draft missed this.

`PageServiceTest` fails without the overlap rule, and without the bucket check. An independent review found no
wrong page, but two ways in which a read made another client's write fail: a virtual generated column that raises
an error, and a column that the role may not read.

## The designs after these changes

Closed loop, 2 million orders, 1,024 connections, 16 cores of a busy host, three alternating runs of 4 s, in
thousands of operations per second. Commit e36151d for 8 shards, and 13b3d21 or a few minutes later for the others.

| Shards, workload | Scatter | Cache | Global index |
|---|---|---|---|
| 8, main job | 71.2, 69.9, 76.6 | 62.5, 68.1, 72.4 | 56.6, 63.7, 73.7 |
| 64, main job | 36.6, 33.9, 37.2 | 68.7, 58.3, 64.4 | 51.3, 47.7, 53.4 |
| 256, main job | 13.1, 12.2, 13.6 | 24.8, 21.6, 24.6 | 22.9, 20.6, 24.7 |
| 8, order writes only | 125.0, 110.5, 84.8 | 139.0, 114.1, 87.8 | 88.5, 68.1, 69.6 |
| 64, order writes only | 92.4, 86.3, 91.8 | 89.0, 82.4, 90.3 | 60.4, 59.6, 62.1 |

The cache stays the default: it loses 7% at 8 shards and wins 80% from 64 on. The global index costs writes a third
of their rate. With no page being read, writes return no rows to the cache, so the last two rows do not show that cost.

The CPU figures of these runs were invalid, down to 0 µs: with thousands of processes, reading `/proc` took as long
as the run. That also casts doubt on those in the first table, and the script no longer prints them. Loading the three
clusters at once failed with retryable errors at 64 and 256 shards, so it now loads them in turn.

## The global index

Writing the entry in the row's transaction would make every INSERT a two-phase commit. The entry commits
first instead, so both writes share commits with other clients. A write whose indexed values are not
plain parameters runs in a transaction, returns them, and commits after its entries.

That leaves entries without rows, and removing one must not race a row that is about to commit. An age
threshold would make correctness depend on a clock. Each entry stores the index's epoch. Cleanup raises
the epoch in the catalog under a table lock, after which no older writer can commit, and deletes only
older entries that have no row. The online build uses the same fence.

Building the index for 2 million orders, with the local index and VACUUM ANALYZE, took 18.9 s on 8 shards
and 20.6 s on 64.

## Later changes

[Another design](global-index.md) has replaced that index; commit 635fd07 holds it. Three mechanisms remain, on one commit observer. Each is kept for a count above or in
[the shared cache's entry](shared-page-cache.md): applying written rows (6.8 to 2.0 queries per page), sharing the cache (5.0 to 1.23 messages per operation), and the
local cache, which is the same code without leases and spares writes their round trip.

| Finding | Change |
|---|---|
| A page with a `timestamptz` argument was never cached, because the argument often stands for the current time | A proxy admits the arguments once they repeat. Both ends of a range belong to the listing, since a cursor beyond the cached rows never creates one |
| Any write to a table with a cascading foreign key invalidated that table on its shard, even an INSERT | Only a write that can fire the action does |
| Any write to a table with a trigger invalidated all tables on its shard | Only if the trigger writes, or assigns a partition column |
| An emptied cache sent all its misses to the shards at once | They wait in the agent, and the readers of a new listing wait for its first rows |

Shard queries per page afterwards, with 1 million orders, 200,000 merchants and 16 shards, in seconds 5 to 9 of each shape. Nearly all are first reads of a merchant.

| Shape | Queries per page | Pages per second | With a covering index |
|---|--:|--:|--:|
| First page, Zipf | 2.5 | 12,483 | |
| The same later, beside 500 UPDATEs a second by buyer | 1.5 | 11,872 | |
| One date range; every shard before | 3.2 | 11,468 | 22,535 |
| Status filter | 3.2 | 12,271 | |
| Uniform over the small merchants | 10.7 | 7,375 | 20,704 |

The rates are single runs on 5 cores of a busy host. A miss still queries every shard. A Bloom filter of each shard's merchants would spare most of those
queries here, where a small merchant has two orders. It was not built: at 40 billion rows the average merchant has thousands, on every shard.
