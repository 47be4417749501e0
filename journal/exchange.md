# Rows between agents

## Problem

Rows crossed shards only through 16 MB of a proxy's memory. At 1.5 million orders, 7 of 32 ordinary reports failed with 54000, and a monthly `count(DISTINCT …)` ran
for over 75 s where one PostgreSQL needs 1 s. The new mechanism must work in a READ ONLY transaction, under the client's role and snapshot, and write neither catalogs nor WAL.

## Rows into and out of PostgreSQL

1.5 million rows of an integer, a date and a numeric, on one PostgreSQL 15 without parallel workers. Three runs each on a busy host, in ms. "In" includes a GROUP BY that takes 105 ms on the table itself.

| Out | Time |
|---|---|
| Binary rows | 713, 661, 647 |
| **With the type's own hash function as a column** | 811, 791, 775 |
| With `hash_array(ARRAY[key])`, used for types without such a function | 901, 833, 1,047 |
| With `hash_record(ROW(key))` | 1,034, 598, 540. It would hash enums by OID, and integers and numerics differently |
| `array_agg` for each of 4,096 partitions | 1,145, 1,142, 1,515 |

| In | 1 task | 8 tasks | 64 tasks | 512 tasks |
|---|---|---|---|---|
| Array parameters, `unnest` in FROM | 1,389 to 1,735 | 1,053 to 1,257 | 800 to 864 | 940 to 1,005 |
| **Array parameters, `unnest` in a select list** | 889 to 1,475 | 521 to 621 | 572 to 643 | 650 to 717 |
| Binary COPY into a temporary table | 1,088 to 1,311 | | | |

The temporary table is slower, fails in a READ ONLY transaction, and wrote 33 kB of WAL for its catalog rows each time. In FROM, `unnest` first copies its rows to a tuple store.
Tasks of a few MB are the fastest, so 4 MiB is the target. The price of arrays is that a task's whole input is in memory, and that PostgreSQL has no statistics or index for it.

## Push or pull

| Option | Verdict |
|---|---|
| Producers push to running consumers, as in Trino's default mode | Not built. Every stage would hold a backend on every shard at once, and a statement cannot start before its array is complete anyway |
| **Producers store their rows, and consumers pull them**, as in Spark | Chosen. Pulling is the flow control. The proxy knows each partition's size before it forms tasks or decides on a key filter |

A task is an ordinary call that opens a portal without reading a row. Its reply is validated like any other, before the work, and a redirect has stored nothing. Each fetch then moves
4 MiB into the file and returns only sizes. A consumer compares the bytes that it finds with those sizes, so a restarted agent gives 40001 and never a part of the answer.

The files are unlinked when they are created, and belong to the proxy's connection. There is no tier in memory, since the page cache is one.

## The planner

The exchange reuses the steps of [the distributed planner](distributed-planner.md). An intermediate result stays in the agents, and is broadcast unless a rule proves that its reader can run for each partition.

- A stage has one key. A join with several keys is first rewritten into nested derived tables: tables joined within buckets, then the largest input with its small partners, then the inputs of one key.
  Sending rows to the buckets of a table in place was rejected, because each task would scan that table again.
- A list of built-in types decides which columns share a hash. The partition is a second hash of that value, since PostgreSQL's hash join takes its bucket from the same low bits.
  A self-join of 312,000 keys took 2,516 and 2,648 ms if their hashes had 16 of the 1,024 values of those bits, and 272 and 241 ms otherwise. **A shard's own hash joins on the shard key have this problem too**, since 64 shards divide those bits in the same way. That is not solved.
- The estimate is one shard's `EXPLAIN`, times the number of shards. A cached plan asks for it once, and again only after a large execution. A broadcast that proves too large is planned again as a repartition.
- Smaller inputs run first. If one turns out small, its keys filter the next, which then uses its index.
- `count(DISTINCT x)` is partitioned by the group and `x`, and the counts are added. No task needs a whole group.
- PostgreSQL scans an array again for each row of a correlated subquery. Such a stage gets tasks of 16 kB. For 8,604 by 9,750 rows, one task took 25.5 s and 44 tasks 0.25 s.
  The single task came from a key filter that was counted as a broadcast, so partitioned stages no longer get one.
- The larger side of a join can have one key with more rows than a task holds. Up to 256 tasks then each keep a share of its batches, and get the other side's whole partition.
  Each reads all those batches, so the time is quadratic in their number. A GROUP BY on that key first fails, and is planned again with partial aggregates.
- A column that only its table's own condition uses is sent as NULL.

## The distinct count's cliff

The profile of the slow step was 68% `tuplehash_iterate` and 26% `memset`. The first guess was the order of one hash aggregate's output as the input of another. That alone cost nothing:
1,247 ms against 1,286 ms shuffled. The second guess was `work_mem`, but with 64 MB the query still exceeded 20 s.

The cause is **four such outputs, interleaved**. Each shard returns its groups in the order of the same hash, and the proxy takes their batches in turn. The final hash table gets four times
the density in the region that is being filled. Most likely its probe sequences make it grow until the buckets alone exceed `work_mem`, after which each batch holds few groups and clears the whole table.

| 1.05 million rows | `work_mem` 4 MB | 64 MB |
|---|---|---|
| Interleaved | Over 8 s, cancelled | 5.8 s |
| Shuffled | 3.5 s | 1.7 s |

Partitioning shuffles the rows. A query that can use an exchange no longer combines partial results in the proxy, and steps over long arrays get 64 MB.

## Against one PostgreSQL

32 reports over 1.5 million orders and 6 million line items: 22 modelled on TPC-H, and 10 for a back office. Four shards and one PostgreSQL 15 ran alternately on the same 8 cores of an otherwise idle 32-core host.
Both were restarted for each of three runs, so every figure includes planning and a cold JVM. PostgreSQL had its default two parallel workers. All results were equal.

| Seconds | At 32eb72d9 | Now | One PostgreSQL |
|---|---|---|---|
| Profit by nation, six tables | 54000 | 1.21, 1.13, 1.27 | 1.21, 1.14, 1.17 |
| Customers with returns | 54000 | 0.42, 0.48, 0.46 | 0.62, 0.58, 0.60 |
| Orders per customer, outer join | 54000 | 1.02, 0.97, 1.03 | 0.78, 0.79, 0.88 |
| Correlated sum | 54000 | 0.42, 0.38, 0.38 | 0.28, 0.25, 0.26 |
| Monthly `count(DISTINCT)` | Over 30 | 1.09, 1.00, 1.02 | 1.12, 1.14, 1.07 |
| Median | 54000 | 1.62, 1.40, 1.39 | 0.99, 1.00, 0.96 |
| `stddev` | 54000 | 0.27, 0.24, 0.28 | 0.24, 0.24, 0.21 |
| Top three of each month | 54000 | 2.07, 1.66, 1.60 | 2.61, 2.50, 2.37 |
| Sorted export of a join | Answered | 1.69, 1.10, 1.07 | 0.45, 0.43, 0.40 |
| NOT EXISTS on an indexed column | Answered | 0.56, 0.54, 0.46 | 0.11, 0.12, 0.10 |

The geometric mean of the 32 ratios was 1.16, 1.1 and 1.12, which **misses the target of 0.5**. A report uses one process on each shard, so four shards have four against PostgreSQL's three.
Even a plain scan therefore takes about 0.8 of its time, and half needs about eight shards or parallel workers in them.

By the medians, one query misses the limit of three times: the NOT EXISTS, at 4.9. From its text, the likely cause is that it moves the distinct keys of all orders, where PostgreSQL probes an index. It was not profiled.
The export's worst run took 3.8 times as long.

Not measured: ten times the data, each planner rule by itself, and the effect on the latency of order traffic. The agents sort and transpose rows at normal priority.

## Checks

With limits of 1 kB in the proxy and 256 kB in the agents, 6,000 generated queries during 118 bucket moves all had PostgreSQL's result. One task of 464 MB, a median of 15 million values, ran in an agent with a heap of 4 GB.

## Recursive queries

A recursive term's table was read whole, also to find the ten ancestors of one row.

| Option | Verdict |
|---|---|
| The proxy runs the recursion, one level at a time | Each row is read once, but Java would implement the working table and the duplicate elimination of UNION for all types |
| **Find the keys first, and let PostgreSQL run the whole query** | Chosen. The table gets the condition `column = ANY ($keys)`. The query's reached keys are added until none is new. Under an inner join, missing rows only remove rows, so the last run is exact |

Each round repeats the earlier levels, so the cost is quadratic in the depth. The rounds therefore have a budget of one key for each kB of the table, where a round counts as 64 keys, and then the table is read whole.
These two constants are estimates. In `RecursiveLookupTest`, four queries over 30,000 rows each read under 1,500.

## Not built

- Range partitions, which a median, a window without PARTITION BY and a sort by a language's collation need beyond 512 MiB.
- Exchanges for UPDATE, DELETE and MERGE.
