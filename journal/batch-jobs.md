# CREATE TABLE AS, temporary tables and materialized views

## Problem

All three got 0A000, and batch jobs use them for staging and for reports. Proxies store nothing, and sessions share backends, so PostgreSQL's own temporary tables and materialized views do not fit.
The options were compared by reasoning. None was timed.

## Where the steps are combined

| Option | Verdict |
|---|---|
| One operator that changes the catalog and then inserts | It would have to validate the query's reads across a catalog change inside one attempt, which no other statement does |
| **The session runs ordinary statements in an implicit transaction** | Chosen. `BEGIN; CREATE TABLE …; INSERT … SELECT; COMMIT` already had its retries, locks and tests. The price is that the catalog stays locked during the INSERT |

The shards run `CREATE TABLE … AS … WITH NO DATA`, so PostgreSQL derives the types, modifiers and collations. A description would have lost domains and collations. A new shard replays that text,
in which each parameter is a typed NULL.

## Temporary tables

| Option | Verdict |
|---|---|
| PostgreSQL's, on a backend of the home shard that the session keeps | Such a transaction cannot be prepared, so that shard would always have to decide. Backends would grow with sessions, the table could not be sharded, and a failover or a move of bucket 0 would lose it |
| Rows in the proxy | Bounded by its memory, and Java would have to implement UPDATE and constraints |
| **Ordinary tables in a private schema** | Chosen. Any size and placement, and they survive moves and failovers. Each CREATE is a schema change of the whole cluster, needs a migration user, and stays in the DDL log |

PostgreSQL searches its temporary schema first, but never creates a permanent object there. An ordinary schema in that position would receive every unqualified CREATE, and one missed form would drop a user's table at the session's end.
So the schema comes last, and a name that a permanent relation would hide is refused.

The first version lost permanent objects in two ways. The shards accepted a permanent partition or view of a temporary table, which the cleaner's CASCADE then dropped, so `TemporaryRules` refuses those.
And a `search_path` of one missing schema was not resolved on a shard, so CREATE TABLE selected the temporary schema.

Tables with ON COMMIT DROP have a second schema. The catalog then says what to drop, also after renames and savepoints, and the session keeps no list.

DROP SCHEMA used to invalidate all cached pages and restart all moves. The cleaner therefore drops the tables first, and creating or dropping an empty schema is now a kind of change that affects neither.

## Materialized views

| Option | Verdict |
|---|---|
| An unpopulated materialized view on the shards, expanded like a view to a hidden table | The catalogs would be right. But each index must be mirrored, a function would find it empty, and `pg_dump` would never refresh it |
| **A table, and a view that holds the query** | Chosen. Reads, indexes, moves and dumps need no new code, and the view follows renames and protects its tables. The catalogs show two objects |

The two are linked by name. A CHECK constraint that names the view would link them by OID, but `LIKE … INCLUDING ALL` would copy it.

REFRESH uses DELETE under an EXCLUSIVE lock. TRUNCATE is a schema change, so a refresh each minute would hold the catalog and restart the view's moves. PostgreSQL's CONCURRENTLY writes only the rows that differ.
That would need a join of the old and new results across shards, and was not built.

## Other refusals

| Form | Decision |
|---|---|
| A write to a view | The target becomes the view's relation under the view's name, with its condition added. A statement that uses a name which differs between the two is refused, because the binder does not know a view's columns. Each execution also has a shard EXPLAIN the original, which applies PostgreSQL's rules for privileges and updatable views at the cost of one round trip |
| CALL | Parsed as the SELECT of a function, so the analysis of function bodies routes it |
| `currval`, `lastval` | Still refused. An INSERT into an unsharded table calls `nextval` on a shared backend, inside a batch. The session would learn the value only from one more statement after every such INSERT, which clients that never call `currval` would pay for |
