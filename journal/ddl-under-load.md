# DDL under load

## Problem

On 64 machines, the DDL of `bench verify` cut throughput to a tenth, although it names no table of the workload. `ALTER TABLE orders ADD COLUMN` gave errors and a p99 of 2.6 s.
A move never finished beside frequent DDL. Two smaller clusters reproduced the first two, one run each:

| Cluster | Event | Effect |
|---|---|---|
| 12 agents on 6 cores, 4,000 ops/s | 30 unrelated statements | p99 from about 70 ms to 200 to 600 |
| | ADD COLUMN | 2 s without a reply. Backends rose from 232 to 648, and the cache's queries from 300 to 2,000 a second |
| 16 machines, 42,000 ops/s | `bench verify` | Down to 8,000 ops/s |

## Cached pages

The guess was that DDL statements emptied the cache. Logging each invalidation of a whole shard beside `bench verify` showed other causes.

| Cause | Change |
|---|---|
| A session-level advisory lock counted as a write to any table, so each release invalidated every listing on the home shard. Migration tools take such locks too | It declares that it writes nothing |
| A write after DDL in its own transaction counted as having an outdated plan, which invalidated all tables. So did a write that overlapped DDL on its table. With only the first fix, 91,000 ops/s still fell to 30,000 | A transaction's DDL is applied after its writes. An overlapping write invalidates its own table |
| ADD COLUMN invalidated its table | A listing names its columns, so it stays if every action is an ADD |
| After 2 s in the refill queue, a page queried all shards itself and filled nothing: 1,500 pages a second | It probes one shard and tries again. Standbys' event loops no longer halve each agent's share of refills |

The second row appeared in the first log too, as 15 of 75 invalidations, and was wrongly attributed to the first. With all four, the checker's set-up on 16 machines caused
at most 2,849 cache queries a second instead of 34,000. The last row was not measured alone.

## Plans and prepared statements

The catalog now lists the tables that each of its last 16 versions affected. A statement whose text names none of them, and no view or function, keeps its plan,
its prepared statements on the backends, and the capture of written rows.

| Option | Verdict, by reasoning |
|---|---|
| Agents accept an old catalog version for unaffected statements | No retry at all. But proxies would stay stale, and a plan whose second step uses a changed table would fail after its first had written |
| Proxies compare two catalogs | A catalog lacks OIDs and privileges, so a table that is dropped and created again looks unchanged |
| **Keep the version check, and make the retry cheap** | Each request in flight is retried once, from the plan cache |

Another guess was that every session queries its search path after DDL. That holds only for a path with several schemas, which the benchmark does not set. Such sessions now share the result.

## The table lock

While ALTER TABLE holds its lock, each statement failed a batch and took a backend of its own. It now waits in the agent for the first second of the lock. A longer wait
continues in PostgreSQL, where the deadlock detector sees it. On 16 machines at 91,000 ops/s, two such statements took 0.7 s each and opened 113 and 46 backends.
On overloaded machines they took up to 4.6 s, because each of about 14 steps waits for the slowest shard, and the wait then helps little.

## Moves

| Option | Verdict |
|---|---|
| Copy only the changed tables again | Not built. Each batch, the checksums and the deferred changes would need a version for each table |
| **Continue if no copied row can be affected** | Covers CREATE TABLE, CREATE VIEW, non-unique indexes, defaults, COMMENT and GRANT. The stream has each new catalog at its position, and all rows of a new table |

The cleanup restarted on every version too, and uses the same rule. The source also releases each table's lock once it is copied.
Two growths on 16 and 18 machines finished beside 156 changes of a default. The watchdog still ended at least 10 attempts, whose throttled copy held a lock that DDL needed.

[A later change](ddl-during-growth.md) also covers ADD COLUMN, DROP TABLE and TRUNCATE.

## A shorter lock

On 16 shards of one busy host, a statement log showed `ALTER TABLE orders ADD COLUMN` holding its lock for 66 ms, with the first row below already in place.

| Change | Gain by itself |
|---|---|
| The owner check is part of the schema query, and the log entry of the catalog's statement | Two round trips, one of them to all shards. Not timed |
| The schema query keeps its plan between its two executions | It took 19 of the 66 ms to parse and plan. The first try gained nothing, because the query's default effects forced an unnamed statement |
| Plans that name their columns, and row captures, outlast ADD COLUMN | No Describe after the lock. Not timed: two proxies cannot show the cost for 300 |

Both builds were up at once, and alternated for four runs each at 5,000 ops/s. The figures are the p99 of each second with such a statement, in ms. Other seconds had about 10.

| Build | The first four statements of each run | Median |
|---|---|--:|
| e7f40757 | 218, 128, 101, 111; 137, 99, 92, 88; 89, 73, 68, 73; 106, 59, 82, 71 | 90 |
| 37662036 | 62, 35, 104, 47; 60, 52, 76, 64; 58, 103, 99, 29; 66, 54, 51, 54 | 59 |

A fifth statement on the new build gave 293. An earlier series on new clusters lost two of its six load reports, and other work on the cores dominated the rest: medians of 142 and 136 for the old build, and 155 and 72 for the new.
**The target of 1.5 times is missed for that second.** Six sequential steps remain under the lock, three of them durable.

## Plans by effects

The search for table names in a statement's text became a test of its `Effects`, with a flag for views, functions, system relations and row types. The first version
prepared the filtered and the combined form of every statement again after any DDL, because both lacked effects. A write with unknown effects, as through a trigger, is now planned again after any DDL.
`ChangeKind` replaced the regular expressions over tokens.

## Deadlocks

ALTER TABLE locks all shards at once, so it deadlocked with transactions that use the table on two. At 50 transfers a second, that did not show.

| Option | Verdict |
|---|---|
| Lock the shards in order | Not built: transactions use them in any order |
| A short `lock_timeout` and retries | Not built: under load, some transaction is always between two shards |
| Hold the transactions that begin after a future time | Not built: it needs a bound on the delivery time |
| **Hold all, then admit and await those that have begun** | Two more rounds before the lock. Autocommit statements continue meanwhile |

At 1,500 transfers a second, in one run each, five `ALTER TABLE accounts` caused 17 deadlocks and a p99 of 1,262 ms before, and none and 94 ms after.

## At full size

In the [second run](full-size-with-timestamps.md#the-second-run), ADD COLUMN held its locks for about 2 s. After the agents' wait of 1 s, 2,600 statements waited in PostgreSQL and 1,300 for a backend. The backlog took 4 s more to clear.
About 1,000 of the growth's 1,876 errors fell in those seconds. The sampled ones name slow shards, on two of which over 60% of the statements were late before the DDL.
A wait of 3 s in the agent would have saved those backends. It was not tried: it also delays the detection of deadlocks, and leaves the stall itself, which those machines cannot absorb.

## Left open

- A column with a default still invalidates the plans of its table.
