# Queries across shards

## Problem

A query across shards must give exactly PostgreSQL's answer. The faults reported against other sharding
layers (`ReportedQueryFaultsTest`) mostly come from reimplementing part of SQL in the middleware: text
order, `avg`, HAVING, expressions over aggregates, window functions.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Drawback |
|---|---|
| Evaluate the rest of the query in the proxy | Needs PostgreSQL's types, collations and functions in Java |
| Temporary tables on a shard | Catalog writes for each query, and state on shared backends |
| A final query on one shard, over array parameters | One more round trip, and a size limit |

## Design

Name resolution records two facts about each use of a table: the buckets outside which its rows cannot
affect the result, and the tables that it follows, being joined to them on an equal key. If the parameters
reduce all uses to one bucket, the text runs there unchanged.

Otherwise each block looks for an **anchor**: a table on no nullable side, so that each input row derives
from exactly one of its rows. The block is scattered over the anchor's buckets, and its followers are read
in place. Everything else is planned recursively and arrives as `unnest($n, …)`.

- Only the anchor needs the filter against half-moved buckets. It is a conjunct of WHERE. Wrapping the
  table in a subquery would lose system columns and GROUP BY on the primary key.
- The planner infers no type. A shard describes each step, and one probe reports type names and
  collations. A step that a shard rejects, or whose result types differ from the original's, becomes 0A000.
- Each use of a table is read by exactly one step. A semi-join that first reads the distinct keys and then
  reads the table again was dropped before it was built: an order inserted between the two reads would
  appear without its merchant.
- There are no statistics, so a join across buckets has up to three plans: a growing prefix of the table
  that orders the page, gathering both sides, and broadcasting one. The next runs when one exceeds the size
  limit.
- Partial aggregates grow with groups × shards. At the size limit a shard combines those received so far.

## What the comparison with PostgreSQL found

The first 1,200 generated statements showed no difference, which proved little. A longer run stopped at its
20th difference, after about 20,000 statements.

| Finding | Found by | Kind |
|---|---|---|
| Per-shard `count(DISTINCT key)` was summed although a ROLLUP or a second DISTINCT aggregate divided the groups | Generator | Wrong answer |
| `ROLLUP (1, 2)` over equal outputs became one column; ordinals are now kept | Generator | Wrong answer |
| A moved table lost its primary key, so GROUP BY on it failed | Generator | Refusal |
| The bucket filter ignored column aliases | Listed statements | Error during moves |
| `TABLE name` on an inlined WITH entry | Golden plans | Refusal |
| Chained WITH entries overflowed the stack, each being within the depth limit | Large inputs | Lost connection |

The next 100,000 statements on PostgreSQL 15 gave 19 differences. The guess was that the 16 with ROLLUP were
faults of that version's planner, so the same statements ran on PostgreSQL 18. That was half right. The
cases where a condition or a constant fixes a rolled-up column disappeared. Ten ROLLUP differences were
left, and each listed one column twice under ORDER BY or DISTINCT. In those inspected, PostgreSQL's own
output was not sorted. The generator now avoids repeated items, and composes ROLLUP only from version 18 on.

Two of the other three grouped values such as `'r4'` and `'r4  '`, which are equal as `char` values, so either answer is
right. The last exceeded the size limit.

Final run, PostgreSQL 15, 4 shards: 100,000 statements during 1,158 `bucket move` commands. 62,355 returned
rows, one exceeded the size limit, and none differed.

## At size

One run each, planning included: 2 million orders, 10,000 merchants with orders, 8 shards, an overloaded
host.

| Query | Result |
|---|--:|
| `count(*), avg(…)` | 335 ms |
| Top merchants by sum | 591 ms |
| A page of orders joined to 300,001 merchants of 100 bytes each | 134 ms |
| `count(DISTINCT …)` with 864,646 values, combined repeatedly | 7.7 s |
| Two `count(DISTINCT …)` in one query | 54000: the shards group by the pair |
| `stddev` of all orders | 54000: it is not decomposed |
| All orders joined to all those merchants | 54000: neither side is small |

The last needs repartitioning between shards, which does not exist.
