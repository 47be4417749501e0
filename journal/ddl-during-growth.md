# A growth beside DDL

## Problem

On 16 machines, growths of 119 and 155 small buckets took about 260 s, DDL got `55P03`, and two of three switchovers were refused.

The figures below are single runs on 16 cores that other work shared, with 8 agents, 200,000 orders and 3,000 ops/s. `bench verify` created its tables again after each 30 s,
and `ALTER TABLE orders ADD COLUMN` ran every 5 s. The changes were not timed apart.

| Build | Growth | Seconds | Slowest ADD COLUMN, ms | `get_order` p99, ms |
|---|---|--:|--:|--:|
| e7f40757 | 16 to 18, with standbys | 80 | At least 2,169 | 2,595 |
| 26267638 | 16 to 18, 20 and 22 | 23, 36, 47 | 495 | 170 |
| 37662036 | The same | 25, 32, 29 | 469 | 86 |
| 3b1b129c | 64 to 72, without standbys, overloaded | 75, of which 20 before the first move | 1,304 | 1,053 |

The main job had no error in any run, and the checker found no violation. In the last three, 7 to 15 of its REPEATABLE READ transactions got `40001`, as 3 did beside switchovers.

## Where the time went

The guess was a fixed cost for each bucket. The cost is for each pair of shards, and most of it was waiting.

| Cause | Change |
|---|---|
| With a shared cache, one pair started each second. The plan for 72 shards needed about 140 attempts | Five a second. The 64-shard run above still had about three. The effect on the p99 of 64 machines is not measured |
| ADD COLUMN, DROP TABLE and TRUNCATE restarted every attempt | Below |
| A throttled copy kept its table lock, so DDL and the queries behind it waited for the watchdog | The copy reads ranges of 256 pages, and holds no lock between them. A changed file node ends the attempt |

## Following a schema change

| Option | Verdict |
|---|---|
| Copy the changed table again | Not built: it is usually the largest |
| Delay DDL until the attempts end | Not built: an attempt can take hours |
| **Rely on the target running the same DDL on its copy** | Chosen. The catalog's `RowHistory` has what the move must know |

| Hazard | Rule |
|---|---|
| A row from before a DROP TABLE or TRUNCATE arrives after it, perhaps in a new table of that name | The layout version still fails the batch. The writer then reads the target's catalog, and repeats the batch without that table |
| A row from after it arrives before it | The target has prepared the change, and holds the table's lock |
| A row that was read without a new column gets the target's present default | The default must be a constant without an implicit cast. Its first change restarts the moves |
| A commit is decoded before it is visible, so a new `xml` column would count as exact | The description waits for that catalog version |
| Before [November 2023](https://mail-archive.com/pgsql-hackers@lists.postgresql.org/msg155866.html), `pgoutput` of PostgreSQL 15 sent NULL for a new column's default in an old row | A table with a full replica identity may only gain columns without a default |
| The cleanup deletes from a new table of the same name | Each DELETE checks its table's reset version |

The first test failed in the step that was overlooked, the ANALYZE before the cutover. Without staged timing, one client ran 155 rounds of TRUNCATE, two ADD COLUMN, and DROP and CREATE
with a random shard key, while a bucket moved 17 times. One attempt restarted, no statement failed, and all 465 comparisons were right.

Unique indexes, global indexes and most other ALTER TABLE actions still restart attempts. The checker's set-up restarted 26 in the third run.

## The join

A new shard replayed the whole DDL log under the catalog lock, one commit for each entry, and the checker adds dozens of entries in each round. It now replays
the log first. Large reference tables can still take long, so the default `lock_timeout` no longer applies to the catalog lock, behind which no query waits.
The local run of the old build had no `55P03`, probably because its log was short; the test holds the lock instead.

The checker's set-up is dozens of catalog versions in sequence, and each had about 14 steps, most of which wait for the slowest shard. That probably explains the minute on 64 machines, where one statement took 1.1 s.
It took about 20 s on the 64 local shards.

## Switchovers

Five local switchovers under load were not refused, so these causes are read from the code. `DrainTest` has a case for each.

| Cause | Change |
|---|---|
| Autocommit statements that run alone counted as transactions, and were admitted until none remained | They are refused and awaited after the transactions |
| Every 500 ms, all waiting transactions were admitted, so slower ones overlapped forever | Only those that use other shards are, and the interval doubles |
| The holder of a session's advisory lock waited for its own refused transaction | A session with an open transaction is admitted |

The guess for the pages that queried all shards afterwards was a listing that stays shallow. Locally they were the checker's own pages: 12 a second while it ran,
starting before the first switchover, and 0.1 a second once it had ended, after five switchovers. That probably explains the 20 to 120 on 16 machines too.
