# Functions and row triggers

## Problem

Every function and trigger was refused. Pagila has 9 functions, an aggregate and a trigger on nearly every table, and `updated_at`
triggers are in most hand-written schemas. A shard runs a body on its own rows, so `SELECT count(*) FROM orders` in a function
returns one shard's count, with the rows of a moving bucket. That is a wrong answer without an error.

## Options

| Option | Result |
|---|---|
| Trust a declaration, such as "this function is local" | Rejected: a mistake gives wrong answers |
| Check at run time, with row-level security or a guard trigger on every table | Not built. It can reject a foreign row, but cannot notice that a read lacks the rows of other shards |
| Run bodies in the proxy | Not built: a second PL/pgSQL interpreter |
| Prove from the body that it stays in a bucket | Chosen |

`RoutineBody` scans tokens for statements, calls and assigned variables, and refuses what it cannot follow. Each variable that may hold a key
becomes a parameter, so the planner's own analysis decides whether every sharded table is confined to it. All functions are analyzed
again at each schema change, since a later table or `ALTER TABLE … SET (shard_key …)` changes what a body reaches. A function that fails is
stored, and refused where it is used: a dump with one such report function still loads.

Only a shard resolves overloads, so the catalog knows functions by name. A call that reads tables has unknown effects, which makes fences,
validation and the page cache treat it as touching everything in its buckets. The same holds for a write to a table with a trigger.

## Reference tables

| Design | Fault |
|---|---|
| The trigger fires again on each copy, and must be idempotent | Built first. It refused the common `BEFORE INSERT OR UPDATE` trigger, and for an upsert the copies' BEFORE INSERT trigger saw the updated row instead of the proposed one |
| `session_replication_role = replica` on the copies | It also disables the foreign key checks and actions, which each shard needs for its sharded rows |
| A WHEN condition that is false while a copy applies rows | Chosen. An UPDATE then ships all columns, and COPY becomes INSERT |

The condition is true at `pg_trigger_depth() > 0`, because each copy runs foreign key actions itself. Triggers that such actions reach must be repeatable.

## Faults found in review

| Fault | Fix |
|---|---|
| A view in a body hid a call of a function that needs another bucket | Calls are collected after views are expanded |
| In language SQL, a column of a view or of `json_each` hides an argument of the same name, so `WHERE k = key` restricted nothing | Refused unless the argument is written as `$1` |
| A trigger on a view was accepted and never fired | Refused |
| `BEGIN ATOMIC` was split at its first semicolon | The splitter counts blocks |
| `SET plpgsql.unknown` passed on a backend without PL/pgSQL, and then failed every statement of the session on the others | The proxy checks the name |

## Three public schemas

Each dump was run statement by statement on 3 shards, without its `OWNER TO` statements. The counts for the release (29, 16 and 36) come from other
dumps and placements, so they are not directly comparable.

| Schema | Placement | Statements | Errors |
|---|---|--:|---|
| Pagila, 2024 | Customers, rentals and payments by `customer_id`; 12 reference tables | 176 | 18: the partitioned `payment` has a primary key without the shard key (1, and 10 that depend on it), 6 foreign keys across buckets, 1 materialized view. With `customer_id` added to that key, 8: the foreign keys, the view and its index |
| Spree | 8 sharded tables | 844 | 1: a comment on the extension `plpgsql`, which needs a superuser |
| Saleor | 7 order and checkout tables sharded; what they reference is a reference table | 1,703 | 25, all foreign keys that would cross buckets |

Loading Saleor took 807 s on a host at three times its CPU capacity. Each statement reads the whole schema twice, and that query compared every
column with every sequence. One subquery cut it from 429, 447 and 503 ms to 148, 136 and 147 ms (140 tables, alternating runs, the same host).
A schema change still costs time in proportion to the schema.

Not built: materialized views, statement triggers, global unique keys on partitioned tables, and prefetched segments for `serial`.
