# One statement for a batch's executions of a query

## Problem

A lookup by an unrouted column probes 16 shards, and 15 probes find nothing. PostgreSQL spent 42% of its time in running them. Starting their executors took
22%, and Bind, portals and system calls most of the rest.

## Options

One backend with warm caches, and keys without rows. CPU µs for all executions together, one run each:

| Form | Lookup × 2 | × 4 | × 16 | Page × 2 | × 4 | × 16 |
|---|--:|--:|--:|--:|--:|--:|
| Bind and Execute for each | 17 | 36 | 130 | 22 | 31 | 120 |
| Lateral join to `unnest` of an array | 22 | 24 | 43 | 67 | 71 | 37 |
| The same with `force_generic_plan` | 18 | 23 | 44 | 20 | 19 | 39 |
| **Lateral join to VALUES** | 19 | 22 | 42 | 19 | 16 | 38 |

A short array makes PostgreSQL plan each execution. VALUES has a fixed length, and each value keeps its own type and format. The list is padded to a power of two.

## Equivalence

| Risk | Rule |
|---|---|
| The join plans the query without its arguments, which ruins `$1 IS NULL OR id = $1` | The agent first reads from `pg_prepared_statements` that PostgreSQL chose the generic plan itself |
| An uncorrelated subquery runs once for all executions | No volatile or user-defined function |
| An error, a timeout, a notice or an oversized result belongs to one execution | All run again one by one, and the query backs off for 4 to 4,096 batches |
| A column without an alias takes the name of the reference that replaces `$1`, which `to_json` shows | Such a query is not combined. The first version missed this |

## Gain

16 shards on 8 cores of a busy host, 64 connections, three alternating runs of 2 s in one cluster. The shards' CPU µs for each operation:

| Shape | One by one | Combined |
|---|---|---|
| `order_number_lookup` | 245, 240, 280 | 205, 159, 185 |
| `merchant_left_join` | 274, 254, 344 | 244, 201, 229 |
| `pipeline_select` | 367, 324, 316 | 284, 301, 227 |
| `in_list`, with 20 parameters | 377, 377, 373 | 396, 403, 377 |

The last row set the limit of 8 parameters. The lookup's rate went from 9,100-12,100 a second to 11,800-17,600.

The first table promised a factor of three, and the cluster gained a quarter. That table's keys all fell on a few cached index pages. With random keys, B-tree descents were
already 35% of the shards' time, and combining does not shorten them. A batch of the standard mix holds about two executions of one query, so little
change is expected there; that was not measured.
