# Closing the documented differences

## Problem

The manual listed differences from one PostgreSQL that raised no error, which promise P5 does not allow.
Unless a row says otherwise, the rejected options below were not built. Nothing here was timed.

## Computed relative times

`note::timestamptz` reads the shard's clock if `note` is `'now'`.

| Option | Outcome |
|---|---|
| Refuse every cast of text to a time | Breaks `(fields ->> 'due')::date`, which is common |
| Replace the word on the shard | Wrong for a composite value with `'today'` in a text field |
| Wrap the operand in a function that refuses the word | Chosen. Overloading selects an inlined identity for operands that are not text, so the proxy needs no types |

A wrapper would change a parameter's inferred type, so the proxy checks those values. The first version
also parsed the defaults of added columns, and took `GENERATED BY DEFAULT AS IDENTITY` for one. No test
had that statement; the differential test below found it. It also wrapped casts to every unfamiliar type, which
hid expression indexes such as `(email::citext)`. The catalog now lists the types that contain a time.

## Locking cursors

A shard's portal read 128 rows or more, whatever the client fetched. It now gets the client's row count.
DECLARE needs a snapshot but no row, and Execute cannot ask for zero rows, so the agent sends Bind and
Describe. Starting at the first FETCH instead would show the transaction's later writes.

Without ORDER BY, the shards' portals are read one after another. A sorted merge must see, and so lock,
the next row of every shard. It is refused unless the result fits the first fetch, which keeps a driver's
default fetch size working for small results.

## Views of one server

`pg_stats`, `pg_locks` and `pg_stat_activity` are refused. A union over the shards would not be
PostgreSQL's answer: histograms do not add up, and the process IDs belong to shared backends. pgjdbc and
psql read `pg_settings`, and psycopg looks up `pg_cursors`, so these two get the session's state as a
parameter. Transaction ID functions run on the home shard like `nextval`. Before, one transaction stored
another ID on each shard.

## View privileges

A view is replaced by its query, so REVOKE on the view had no effect.

| Option | Outcome |
|---|---|
| EXPLAIN the original statement before each execution | Exact, but one more round trip |
| The same, unless the role may read the whole view and its expansion | Chosen. That verdict is cached for each catalog |
| Run the expansion as the owner | The client's own expressions would run as the owner too |

A view that needs its owner's privileges therefore gets `0A000`.

## A second schema

`DifferentialTest` generates statements over one schema. About 400 listed statements over a multi-tenant
ticket tracker and a ledger ran on a cluster and on PostgreSQL 15, through psycopg, each with literals,
with parameters and with binary results. The 144 ordinary ones gave no wrong answer, one wrong error and
six refusals. The others were aimed at the planner's assumptions:

| Statement | Wrong result | Fix |
|---|---|---|
| `count(*) FILTER (WHERE state = $1), $1 < 'closed'` | The final step compared the enum as text | Parameters of user-defined types are cast by name |
| INSERT … SELECT of a user-defined type into a text column | Its binary form was read as text | Likewise |
| `DISTINCT ON … unnest(tags) … ORDER BY` | 9 rows instead of 18 | Sets expand after the sort |
| `DISTINCT ARRAY[due]` under `DateStyle = 'German, MDY'` | Day and month were swapped | Refused |
| `(n) * 2` with `ROLLUP (n * 2, n)` | NULL in the subtotals | Nested groupings use no partial aggregates |
| `pg_typeof` of a domain or of a row that moves | The base type, or `record` | Refused |
| `SET key = 'A'` on a reference row with the `citext` key `'a'` | The update was ignored | Refused |
| `PREPARE p(domain)` | The domain's constraints were not checked | The type comes from a parameter's description |
| `DEFAULT statement_timestamp()` | One value for each shard | The proxy supplies it |

The new tests were run against the code before these changes, and failed there. The one for transaction
IDs passed, presumably because new shards have equal counters, and now advances one counter first. The
page cache's test of column privileges had passed without its fix because planning failed before any agent
saw the page. It now plans as the owner, and fails when the fix is removed.

## Get or create

| Option | Outcome |
|---|---|
| Send the whole statement to one bucket | One round trip, but IDs, defaults, cache invalidation and index entries would each need a path for nested inserts |
| Move the table's read before the write, and run the parts in turn | Chosen. The write takes the ordinary INSERT path, at the cost of more round trips |

MERGE would need all of the first option and a parser, and stays refused.

## Left as it is

- `now()` in a CHECK constraint reads the shard's clock. `CHECK (at <= now())` accepted `now()` plus one
  microsecond. Commit 581947e refused it, and was reverted: that broke working schemas with constraints such as
  `born <= CURRENT_DATE`, also on unsharded tables, and PostgreSQL itself assumes that a CHECK is immutable.
- Across shards, a query with a parameter of a NOT NULL domain fails with `23502`, because the planner
  probes types with NULL parameters.

## The time inside a CHECK

A shard evaluates `now()` in a CHECK with its own transaction time, which on one host is later than the proxy's. Compared with one PostgreSQL,
for a value from `now()`: `CHECK (at >= now())` rejects the row, and `CHECK (at < now())` accepts it, each unlike PostgreSQL.
`CHECK (at <= now())` can reject it only if the proxy's clock is ahead by more than the request's latency.

| Option | Outcome |
|---|---|
| Store the constraint with a function that reads the proxy's time | Not built. Catalogs and dumps would show it, and each write would carry its time as a setting, which keeps it from sharing a batch |
| Keep the constraint, and repeat it with the proxy's time in an internal trigger | Not built. It would end the wrong acceptances but not the wrong rejections, and needs that setting too |
| Let a single-shard autocommit write use its shard's time | Chosen, as `ShardTimeRule`. One plan serves both cases: the proxy binds NULL unless the transaction already has a time |

The difference remains for transactions and cross-shard writes, which need one time on all shards.
