# Closing the documented differences

## Problem

The manual listed differences from one PostgreSQL that raised no error, which promise P5 does not allow.
Unless a row says otherwise, the rejected options below were not built. Only the last section was timed.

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

- Across shards, a query with a parameter of a NOT NULL domain fails with `23502`, because the planner
  probes types with NULL parameters.

## The time inside a CHECK

A shard evaluated `now()` in a CHECK with its own transaction time, which on one host is later than the proxy's. For a
value from `now()`, `CHECK (at >= now())` rejected the row and `CHECK (at < now())` accepted it, each unlike PostgreSQL.

| Option | Outcome |
|---|---|
| Refuse such constraints | Commit 581947e, reverted: it broke working schemas with `born <= CURRENT_DATE` |
| Repeat the constraint with the proxy's time in an internal trigger | Not built. It would not end the wrong rejections |
| Let a single-shard autocommit write use its shard's time | Commit 24a0adc, now deleted. It cost nothing, but left transactions, COPY and cross-shard writes wrong |
| Store a call of a function in schema `kiloshard` | Not built. The dump of one table would not restore elsewhere |
| Send the time among the session's settings | Not built. Settings select the batch and some prepared statements, so each transaction would get its own |
| Store `COALESCE(<setting>, <declared call>)`, and send the time as a field of the request | Chosen, as `CheckTime`. The agent sets it just before the statement, also inside a batch |

The first attempt had rejected a setting because it would end batching. That was wrong: a batch is one pipeline, and
can change a transaction-local setting between its statements.

The rewrite is idempotent, so a shard's dump can be loaded through a proxy. That also gives a safety check: if the
rewrite would change a constraint as PostgreSQL prints it, it has missed a spelling such as `(born).age`, and the DDL is refused.

`CHECK (at = now())` proved to be a good detector. Values that still came from a shard's clock had agreed with the
shard's CHECK, and now failed it: defaults of INSERT … SELECT into unsharded and reference tables. Reading that code
found the same for writes inside WITH, for added columns with a domain's default or inside DO, and for SET DEFAULT
actions. The last is refused and the others get the proxy's time. `ALTER … USING note::timestamptz` of the text `now` stored
three values on three shards, because the guard skipped unresolved columns; it is refused now.
26 of the 29 cases in `CheckTimeTest` fail on the earlier code.

### Cost

Three shards, one agent and one proxy on 16 cores that other test runs were using. pgbench had 64 connections, Zipf keys and
prepared one-row inserts, for 5 s after a 12 s warm-up. Old and new code alternated on new clusters.

| Table | Workload | Before | After |
|---|---|---|---|
| `CHECK (at <= now())` | Autocommit, thousands a second | 16.0, 14.3, 21.1 | 20.1, 20.2, 17.4 |
| No CHECK | The same | 14.7, 16.4, 31.9 | 31.4, 28.7, 23.4 |
| `CHECK (at <= now())` | In BEGIN and COMMIT, thousands a second | 7.8, 5.9, 16.0 | 15.6, 14.9, 13.8 |
| No CHECK | The same | 10.7, 6.5, 13.1 | 13.4, 14.2, 14.6 |
| `CHECK (at <= now())` | COPY of a million rows, seconds | 0.85, 0.80, 0.74 | 1.05, 0.97, 0.98 |

The other load hides any difference for inserts, so the added work was timed on one PostgreSQL 15, in pipelines of 50 inserts with
asynchronous commit. An insert took 10.0, 10.1 and 10.5 µs as declared, and 22.3, 21.7 and 20.8 µs with the setting and the stored form.
COPY is about a quarter slower, presumably because each row parses the setting.

### Text that names the time

`CHECK (note::timestamptz > now())` then accepted the text `now`, which the cast reads from the shard's clock. The earlier code
compared two shard times there, and so matched PostgreSQL. Wrapping the operand in `kiloshard.check_time_text` would put that function into
the dump of every constraint with a cast to a time, since the rewrite does not know the operand's type.

Such casts are refused instead, by their node in the stored expression. That also refuses `(fields ->> 'due')::date`, but `to_date` replaces it,
and PostgreSQL itself refuses the same cast in indexes and generated columns.

### What remains

Across shards, `SELECT DISTINCT` of an array of a domain fails with `23514` once a stored element no longer passes the domain's CHECK.
