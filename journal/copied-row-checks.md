# Copying rows that violate a constraint

## Problem

An independent check let a reference row outlive `CHECK (expires > now())` and then ran `node accept-data-loss`. The copy failed with 23514,
and no SQL could remove the row before the repair. Moves and `shard add` insert rows in the same way. `session_replication_role = replica`
skips foreign keys, but neither CHECK nor NOT NULL.

## Options

| Option | Result |
|---|---|
| Refuse the time in a CHECK (581947e) | Reverted in dff4883, because it broke working schemas |
| Drop the constraint and add it again in the copying transaction | Was in use for `NOT VALID` constraints until 28bdc5e, but not for streamed changes. It locks out the table's readers for each batch, and a validated constraint cannot be added again |
| Store `CHECK (is_import() OR …)` | Not built. Catalogs and `pg_dump` would differ from the declaration |
| Replace the expression in `pg_constraint` by `true`, inside the copying transaction | Chosen |

System catalogs are read under MVCC, so no other session sees the replacement. Three details make it work:

- PostgreSQL's `inval.c` invalidates a table's cached descriptor for a changed `pg_constraint` row only if that is a foreign key. Any changed
  `pg_attribute` row does, so the transaction updates that of `ctid` to itself.
- A deferred trigger restores the expression. A caller cannot forget it, and it also runs at `PREPARE TRANSACTION`.
- DDL does not expect a concurrent update of a catalog row, and `VALIDATE CONSTRAINT` and `ALTER DOMAIN` take no lock that excludes an import.
  Both sides therefore first lock the shard's row of `kiloshard.catalog`. DDL pays one more round trip.

Such batches run one at a time and invalidate cached plans, so an attempt uses them for a table only after a violation in it.

## Measurements

PostgreSQL 15, 3 shards, 16 shared cores. Seconds for `bucket move` of one million rows, in alternating runs; the first is on a cold cluster.

| Rows | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Valid | 9.45 | 3.81 | 5.54 |
| All expired | 4.87 | 5.55 | 5.25 |

The noise exceeds the difference. In another run, a bucket moved 20 times while one client inserted 5,610 rows that expired at once, a second
sent 27,940 invalid rows, and a third ran 50 changes of those tables' and domains' constraints. No row was lost, every invalid row got 23514,
no DDL failed, and the slowest statement took 183 ms.

## Other causes of a move that never ends

Reading the same code suggested three more, and each was reproduced.

| Cause | Fix |
|---|---|
| An update of a row whose primary key has a composite type, or an extension's type outside `public`, such as `ltree` | The import casts the key, and has the extensions' schemas in its search path |
| A NULL that an empty subquery has stored in a NOT NULL domain | `pg_type.typnotnull` is suspended too |
| `ADD COLUMN … DEFAULT current_setting('app.tenant')`, which a new shard replayed without that setting | The DDL log records the custom settings that a statement names. It omits the others, which may be secrets |

## A paused source

A review paused a source's agent during a COPY with suspended checks. Its backend on the target kept the lock on `kiloshard.catalog`, so DDL
and `shard add` timed out, even after the source's failover. An ordinary COPY keeps its table lock in the same way.

| Option | Result |
|---|---|
| `idle_in_transaction_session_timeout` or `statement_timeout` | Neither releases the locks, on PostgreSQL 15 or 18 |
| Terminate the backends when the attempt is abandoned | Not built. Only a serving source can confirm that |
| The target terminates an attempt whose backend waits for its client without progress | Chosen, as `ImportWatchdog`. The timeout is 3 s only while another session is blocked, so that a short pause does not restart a long copy |

## Foreign keys on the second copy

With a throttled move, deleting a child row and then its reference row gave 23503 from the target's outdated copy.

| Option | Result |
|---|---|
| Hide the copy with row-level security | Not built. Foreign key checks bypass it |
| Look for an owned referencing row after the error | Not built. The transaction has failed by then, and another one cannot see its deletes |
| Report 40001 on a shard that has rows of unowned buckets | Chosen. A real violation on that shard also gets 40001 until the move ends |

A cascading delete removed the copied row before the stream did, and the stream's row count check restarted the attempt. That check now
skips deletes in the tables that such a cascade reaches. Updates keep it, because a missing row there may have lost its descendants to a cascade
that the source did not run. Tables with an updating action keep it too: their copy may exist with other values.
