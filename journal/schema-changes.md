# Schema changes

## Problem

DDL must be atomic over all shards, must work inside a migration tool's transaction, and must never
leave a constraint that is enforced per shard only. The options below were compared by reasoning.

## Who coordinates

The initial design gave DDL to the controller. Flyway and Django send DDL, catalog reads and inserts
in one transaction, which lives in the proxy, so a second coordinator would have had to join it.
The proxy therefore runs DDL as an ordinary two-phase commit. A row lock on the first member's
catalog serializes changes.

The member list is part of the catalog. A proxy that does not know a new shard thus has a stale
catalog, and cannot miss that shard in DDL or in a reference-table write.

## How statements are validated

| Option | Verdict |
|---|---|
| Parse every DDL form and predict its effect | A unique constraint has many spellings (column, table, index, `LIKE`, `USING INDEX`); each one missed is a wrong answer |
| **Run it, read `pg_catalog` on one shard, and roll back if a rule is broken** | Chosen. One query covers all spellings, and OIDs follow renames. A refused index has been built before it is refused, and each statement reads the whole schema twice |

## How a new shard gets the schema

`pg_dump` needs PostgreSQL's programs of the right version beside the agent. A log of the
statements needs nothing, and a statement that succeeded with rows succeeds on empty tables. The log
grows by one row for each change. Replaying it in one transaction was the first plan, but
PostgreSQL 15 rejects the use of an enum value that the same transaction added, so each entry
commits by itself.

## DDL and moves

Locking one out for the other would block a migration for the length of a move. Instead a move notes
the catalog version, and restarts if it has changed at the cutover. The price is a repeated copy.
That alone was [not enough](ddl-during-moves.md).

## 40001 from DDL on another table

Every request carries the catalog version, and a statement with a stale one is planned again. That is
impossible once one shard has run its part inside the client's transaction. With 18 schema changes a
second on unrelated tables, 6% of transactions with a multi-shard UPDATE and 32% of those with a
multi-shard INSERT and a reference write got 40001. Such a request now continues under the new version if
it names no changed table, which is the rule that agents already apply to running statements. The same
load then got no 40001.

## Statements beside DDL

Eleven kinds of client ran for 15 s on 3 shards beside a loop of schema changes. One run each, on an overloaded host.

| DDL | Version | `40001` "the schema changed" | INSERT … SELECT of 100,000 rows that succeeded |
|---|---|--:|---|
| CREATE and DROP of another table | Before | 31 | 1 of 7 |
| | After | 0 | 4 of 4 |
| Also ADD COLUMN, indexes and partitions on the busy tables | Before | 35 | 3 of 6 |
| | After | 0 | 5 of 5 |

| Cause | Change |
|---|---|
| A write to a table with triggers or partitions has unknown effects, and so depended on every table | It depends on the tables that its text names |
| Any change of a used table invalidated the plan | Columns without a default, and indexes that start no new kind of cached page, are compatible |
| INSERT … SELECT describes each chunk, and only executions could adopt a newer catalog | Descriptions can too |
| A statement that takes longer to plan than the interval between changes started again each time | From its third attempt it adopts catalogs that do not affect it. An autocommit write with global unique keys never does, since its claim may be gone |

Still possible: `40001` for a running statement whose table gets a default, a constraint or a composite index with a new first column, and `40P01` between
ALTER TABLE and a transaction that reaches the shards in another order (4 in the second "before" run). One REPEATABLE READ transaction of 122 got `40001` because a shard missed its cut.
