# Planner costs on the shards

## Problem

The first profile of the shards (`perf`, the main job without merchant pages, 64 shards, 4 million
orders) showed `tbm_iterate`, `pg_qsort` and `copyObjectImpl`: bitmap scans, sorts and planning, in a
workload of prepared index lookups. There were two causes.

1. The average buyer has 20 orders, so with `random_page_cost = 4` the generic plan of a buyer's page
   is a bitmap scan and a sort. The hottest buyer of one shard had 5,889 orders.
2. PostgreSQL keeps planning each execution while the custom plans look cheaper than the generic
   one by more than a fixed charge for planning. Under skew they do.

## Options

The counts are from `pg_prepared_statements` of one backend, for the first page of a buyer.

| Setting | Generic plan | Generic executions | Custom executions |
|---|---|--:|--:|
| Defaults | Bitmap scan and sort | 0 | 931 |
| `random_page_cost = 1.1` | Ordered index scan | 0 | 446 |
| Both page costs 0.1 | Not printed | 255 | 5 |

Page costs of 0.1 make a plan that reads few pages cheaper than the charge for planning, so it stays
generic, while an expensive statement still gets custom plans. They apply only to batch backends
(`batch_cached_page_costs`); the server's default is 1.1.

`plan_cache_mode = force_generic_plan` was rejected without a run, because it ruins `LIKE $1` and
`$1 IS NULL OR …`. So was `enable_bitmapscan = off`, which turns an `OR` into a sequential scan.

## What it gains

`buyer_page` alone, 64 shards, 512 connections, 16 cores of a busy host, alternating runs of 6 s:

| Page costs | Shard CPU per page, µs | ops/s |
|---|---|---|
| 0.1 in batches | 129, 143, 105 | 23,158; 23,620; 38,536 |
| 1.1 alone | 249, 184, 184 | 12,520; 25,407; 22,878 |

That is about 55 µs per page. Earlier runs of the routed mix did not show it:

| Host | 1.1 alone | With 0.1 in batches |
|---|---|---|
| Quiet, 512 connections | 64,323 ops/s; shards 94 µs, proxies 35 µs | 54,827 and 57,826 ops/s; shards 100 and 106 µs, proxies 42 and 38 µs |
| Busy, 2,048 connections | 31,071 ops/s; shards 146 µs, proxies 38 µs | 28,112 ops/s; shards 159 µs, proxies 51 µs |
| Quiet, 32 cores, 2,048 connections, no pacing | 66,913 ops/s; shards 173 µs, proxies 46 µs | 63,149 ops/s; shards 161 µs, proxies 47 µs |

These are single runs, and throughput was higher without the setting in all three. The proxies, which
the setting cannot affect, differ as much as the shards do, so the runs mostly show the host's noise.
The step from 4 to 1.1 was not timed by itself.
