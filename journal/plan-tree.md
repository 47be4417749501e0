# One plan tree, and plans that compose

## Problem

Nineteen classes each planned, ran and explained one kind of statement. A page could not feed a join, nor a lookup an UPDATE. At
635fd07, against one PostgreSQL on 16 shards, a page joined to its items ran at 0.09, a lookup by order number at 0.06 and an
UPDATE by it at 0.02. One merchant's LEFT JOIN to the orders fetched all orders and failed with 54000.

## The tree

The planner is synchronous, does no I/O and returns immutable nodes. The engine compiles each node to an operator. The planner blocks,
on a virtual thread, whenever it needs a shard to describe a statement. That one interface is what lets golden files test it without a cluster.

Plans compose through SQL. A rule writes the statement that it needs, with earlier results as array parameters, and plans it again.
The alternative was a relational algebra with a deparser, as in Vitess. It was not built: it must model every expression that
clients use, whereas splicing the client's text leaves unknown expressions untouched. The price is that a rewritten text is parsed
again, once for each cached plan, so "parse once" holds for each text and not for each statement.

Two analyses make the composed statements cheap, and also help clients who write such SQL themselves:

- A constant propagates along equalities, also into the nullable side of an outer join and into grouped subqueries. It needs columns
  whose equal values are identical: `varchar = bpchar` and `text = bpchar` resolve to different operators.
- A join to VALUES or `unnest($n)` selects the buckets of the listed keys. Without that, each stage of a MERGE would commit on all shards.

The proxy's engine no longer tokenizes a statement, which an architecture test enforces. It still appends ORDER BY and LIMIT for paging, and
has fixed statements for claims, so not all shard SQL is rendered in one place.

## A page, then its join

The existing lookup join sends the page's rows to the other tables' shards. For tables in the same buckets that is the wrong plan: its
two steps read `orders` and `order_items` at different times, so every checkout on one of those shards would make
[validation](isolation.md) repeat the statement. This was reasoned, not measured.

Instead the first step is only a hint. It reads the leading sort keys, from the page cache or a global index. The second step runs the whole
query, bounded by the last of those keys, on the shards that hold them. Each shard is read under one snapshot, so only cross-shard
transactions can conflict. It asks for whole shards, since a transaction on two buckets of one shard must be seen whole. A full page proves
itself; a short one is tried again with a prefix four times as long.

The prefix length adapts, because 20 joined rows need only 10 orders. **The first controller was unstable.** Each short page multiplied the
length by 1.15, and 64 clients failed together, so it passed its limit and the plan was switched off. Five of six runs of `page_join_grouped` after a long warm-up had
700 to 1,700 statements a second, with a p99 of up to 1.3 s; the last had 44. A failure now raises the length relative to the one that it used.

## A write without a routing key

| Option | Outcome |
|---|---|
| A transaction on every shard, committed only where rows changed | Not built. It still pins a backend on each shard |
| Find the shards, then repeat the statement there | Not built. It sees the part of a later transaction that lies on those shards |
| Find each row's `ctid` and `xmin`, and write only that version | Not built. A hot row would nearly always fall back to all shards |
| Find the primary keys, then write those rows if they still match | Chosen. It is PostgreSQL's own scheme: one snapshot selects, and the lock tests again |

One row is an ordinary routed write, which shares a commit and invalidates one merchant's pages instead of the table's. If a candidate is
missing, its key may have changed, so the statement is undone and repeated. The third attempt runs on all shards.

PostgreSQL waits for LOCK TABLE before its snapshot, and a SELECT does not. The first version put `UPDATE … WHERE false` into a WITH entry of each
shard's query. The guess was that this cost 17 µs a shard. Moving it to one call on one shard, together with the agents' merge below, gained nothing:
1,019 and 740 µs before, 1,012 and 741 after. The extra round trip takes what they save.

Two wrong results remained, both for a transaction that committed between the two steps. A row that it had deleted and inserted again was
updated without its other new rows. And if it had locked the table, the write missed its rows, although it ran later. The write now runs in a
transaction, reads the candidates again once it has its locks, and starts again if there is a new one. That costs a second scatter and the shared
commit; the figures for `order_number_update` in this entry precede it.

For one row, the second read is now skipped if its bucket has had no commit to the table since the statement began, which the write's reply tells. Both wrong results need such a commit: a
table lock counts as a write to every bucket. [shapes](shapes.md#changes-to-the-plans) has the gain.

## Unsorted lookups

A scatter by equality now uses the agents' page merge, without sort keys, once its last result had fewer than 96 rows. That is one request for each
agent. `order_number_lookup`, two alternating runs, CPU µs of all roles: 488 and 367 before, 325 and 239 after. Trying the page
on the first execution too read 492 rows for a result of 200.

## Measurements

The shapes' scripts and schema with 500,000 orders and 50,000 merchants, 16 shards, 64 connections. The servers had 3 cores of a host at a load of 60 to 130,
so the figures are rough. Three alternating rounds of 3 s. The first column is one run of the tree before these plans, with colder JVMs.

| Statements a second | Before | After | One PostgreSQL | Ratio |
|---|--:|---|---|---|
| `page_join` | 912 | 2,950; 4,605; 3,763 | 5,288; 5,558; 5,717 | 0.56 to 0.83 |
| `page_join_grouped` | 14 | 2,071; 2,499; 2,228, not alternated | 12 to 24 | About 100 |
| `merchant_left_join` | 1,133 | 4,988; 5,689; 5,683 | 14,076; 18,747; 17,697 | 0.30 to 0.35 |
| `reference_left_join` | 54000 | 5,638; 7,071; 6,525 | 13,607; 18,060; 15,197 | 0.39 to 0.43 |
| `order_number_lookup` | 1,752 | 7,745; 9,436; 8,854 | 46,603; 56,397; 70,194 | 0.13 to 0.17 |
| `order_number_update` | 25, after the errors of the previous shape | 3,343; 3,646; 3,470 | 20,415; 29,532; 28,015 | 0.12 to 0.16 |

The last two miss the target of 0.25. A lookup costs 241 µs, of which 150 are 16 index probes in PostgreSQL, at 9.5 µs each. One PostgreSQL needs 44 µs
in all, so a free proxy and agent would reach 0.29, and less with each added shard. The UPDATE costs 690 µs, of which 460 are in PostgreSQL: the same probes,
and a write whose commit few others share when 64 clients spread over 16 shards. Its profile is flat. Only not asking every shard helps, which is
what declaring the column [unique](global-unique-keys.md) does. A Bloom filter in each agent would too, but needs about 800 MB for a shard of
625 million rows (calculated), and was not built.

## Statements that were refused or wrong

| Statement | Plan |
|---|---|
| `WITH o AS (DELETE FROM orders …) DELETE FROM lines …` gave a false 23503 | The parent's stage only locks and reads its rows. They are deleted after the writes to its children. Running the whole statement on each shard was rejected: it handles neither a join without the key nor a final count |
| A child inserted before its parent | 0A000 instead of that false 23503 |
| MERGE | Stages that read the source, lock its matches, choose the clauses and run them. Routing by ON would be wrong, since unmatched rows belong to any bucket |
| `nextval` in SET or a select list | The rows are locked, and the home shard evaluates the whole expression. Drawing values in advance would spend some on `coalesce(n, nextval(…))` |
| FOR UPDATE in a subquery | A step of its own. A locking step after another one must be in a transaction: in autocommit, its own commits failed validation twelve times |

Three reports were reproduced on 635fd07 with PostgreSQL 18. `ORDER BY 0x1` was unsorted, one reference row had three values of `xmin` and a move changed it, and
1,280 concurrent statements got 847 distinct transaction IDs. Now the rows are sorted, `xmin` is refused, and all 1,280 IDs differ.
