# Independent check

A model reviewer that wrote none of the code listed the promises from the design and the manual, and checked them with a program
of its own. That program is Python on libpq, shares nothing with [`bench verify`](history-checker.md), and is not in the repository.
It found two new defects, both in global unique keys, and reproduced a third. All three are fixed.

## Method

Forty clients use all proxies, in rounds of 60 or 90 s on new tables. Each records its statements' results and their start and end on one
monotonic clock. Every write carries a unique token. They send autocommit statements, transactions statement by statement, pipelines with one
Sync and multi-statement queries, with savepoints, rollbacks and deliberate errors. `REINDEX` or `ALTER TABLE` runs once or twice in a round.
After a round, all tables are read, which decides the unknown outcomes.

One rule covers every read. It must contain a transaction that was acknowledged before it began, that any finished read has shown, or
of which it or an earlier statement of its transaction shows a part.

| Promise | Check |
|---|---|
| P1 | A round's IDs from `next_id`, `next_ids` and identity columns differ. Calls to one server get increasing IDs |
| P2 | Transactions append their token to lists in sharded, reference and unsharded tables. Each read is a prefix of the final list, and no token repeats. Every fifth round's tables are unchanged at the end of the run |
| Errors | After an error outside class `08`, no part is ever seen. A valid statement gets only classes `08`, `40`, `53` and `57` |
| P3 | The final state has all parts of a transaction or none, and the lists' orders form no cycle |
| P4, P5 | Each keyset page, OFFSET page and cursor fits the possible states of every row, beside inserts, deletes and changes of the sort key. One table has cached pages, one a covering global index, one a global index of keys |
| P6 | All of these under faults. All tables can be read after each round |
| P7, statements and pipelines | The rule above, also for UNION ALL over several tables |
| P7, locks | A read-modify-write loses nothing when only `FOR UPDATE` or an UPDATE of another row, or an advisory lock, protects it |
| P7, REPEATABLE READ | The rule above for the whole transaction. Snapshots are totally ordered, and contain whatever preceded a transaction that they contain |
| Global unique keys | No two rows hold a key at once. A conflict needs a possible holder, and a lookup finds a certain one |
| Escrow | A quantity is never negative and equals its ledger, in one statement and in one snapshot. `UPDATE 0` needs a possible value below the guard |
| Backups | A restored point from the middle of a round has whole transactions only, and all that were acknowledged 0.5 s before it. Its indexes equal their tables |

**The checker can fail.** On 635fd07, which did not promise P7, 20 s without faults gave 9 lost updates under locks and 233 partial reads. It also
rejected each of ten alterations of a passing record, such as a removed part, a repeated ID or a skipped row.

## Runs

| Build | Cluster | Length | Faults | Result |
|---|---|---|--:|---|
| `7a74cdcd` | One host, with and without standbys, side by side | 32 minutes in all | 336 | The first two findings |
| `7a74cdcd` | Ten machines, with power loss, partitions and clock steps | 450 s | 46 | No violation |
| `b5f1a706`, after the fixes | One host, with standbys | 7 rounds, 195,909 acknowledged operations | 82 | No violation |
| `b5f1a706` | One host, without standbys | 7 rounds, 201,492 | 79 | No violation |

Two more runs on the ten machines were started, but their results were lost.

## Findings

| Defect | Seen | Fix |
|---|---|---|
| **A permanent duplicate of a global unique key.** A claim-first INSERT waited for the table lock while `REINDEX INDEX` or TRUNCATE deleted its claim. Lookups missed the row, and the key could be inserted again | Once in the recorded run. Without faults, 12 of 440 rows beside REINDEX and 48 of 213 beside TRUNCATE had no claim | "Reject a claim-first INSERT that waited for a refill of the claims" |
| **`23505` for a free key** during a bucket move. A claim-first INSERT met the outdated copy of a deleted row | Once in a trial and once in the recorded run. With a throttled move, 6 of 809 INSERTs; after the fix none of 930, and 13 got `40001` | "Check a duplicate of a claim-first INSERT again in a transaction" |
| **A stale read.** A statement on several shards missed an acknowledged cross-shard commit. `bench verify` had found it first | 27 times in a trial of 5 minutes before the fix, and never after it | "Let a statement's cut wait for every decided part on its tables" |

Two observations break no promise:

- By mistake, the fault injector emptied the disk of a shard without a standby while `shard add` created it. Although it owned no bucket, no shard
  could be removed and no restore point was stored for 11 minutes, until `node accept-data-loss`. `status` named that command.
- Plain INSERTs beside TRUNCATE or `REINDEX INDEX` of a table with a global unique key can get `40P01`.

## Not covered

- Time bounds, such as 2 s for a write during a move or for a deadlock. Clients waited up to 25 s, and then counted a commit as unknown.
- High load and many shards: the rounds ran at most about 1,000 transactions a second, on 4 to 8 shards, with PostgreSQL 15 and without TLS.
- Backups, and old or empty disks, on separate machines. Full disks. An old disk of a shard without a standby.
- IDs across rounds, beyond their order within each round.
- Joins, aggregates, COPY, MERGE, triggers, foreign keys, partitions, sequences, SERIALIZABLE, session-level advisory locks and import. UPDATE
  predicates never depend on a column that other transactions change.
- The READ COMMITTED order of independent transactions within one statement, which the manual excludes.

## Second check

Another model reviewer that wrote none of the code repeated the check on `241affa8`, with a new program on asyncpg and psycopg that is
not in the repository either. **It found no violation.**

In rounds of 120 s, 99 clients ran token lists, pages of the three table kinds, locks, snapshots, IDs, a global unique key and escrow,
under the read rule above. Up to two nodes of any role failed at a time, while a fourth shard was added and removed and a backup ran. These checks are new:

| Subject | Check |
|---|---|
| Combined reads | 48 clients run the same one of 31 prepared lookups, pages, IN lists, joins and aggregates at once, on constant rows, also with NULL and failing arguments. Rows, column names and SQLSTATEs equal a plain PostgreSQL's |
| Large results | The same comparison for 7 scatters and aggregates, of up to 16,000 rows or 3.7 MB |
| DDL | Transactions change every row of a cached table through type changes, swapped columns, a replaced table or TRUNCATE. Each prepared page and lookup shows one committed version, no older than any acknowledged or shown before. Other DDL alters the busy tables, and tables created during moves keep their rows |

| Cluster, on one host | Length | Completed operations | Kills and pauses | Old or empty disks |
|---|--:|--:|--:|--:|
| 3 shards with standbys, 3 agents, shared page cache | 24 minutes | 750,184 | 225 | 20 |
| 3 shards without standbys, 2 agents | 10 minutes | 168,187 | 46 | 9 |

Of the replaced disks, 13 belonged to replicated shards, and the others to ID servers and ZooKeeper members. Shards were added or removed 30 times, and the home bucket
was moved on request after each. There were 667 migrations, and the agents counted about 200,000 combined reads. One restored point of each cluster passed.
The checker rejected each of 12 alterations of a passing record, and a restore point whose time was shifted by 15 s.

Three observations break no promise:

- Without faults, 25 of 26 unusual queries matched PostgreSQL in 1,280 concurrent executions each. The other selects `$2 + 1` and has `$2` as a grouping set.
  PostgreSQL 15 itself answers it differently under a custom and a generic plan, and Kiloshard returned those two answers.
- DDL got `55P03` 34 times. All 13 `40P01` errors overlapped DDL.
- Four concurrent pages on a global index took over 25 s, on saturated CPUs during faults and `shard add`. The cause was not determined.

Not covered: time bounds, more than about 900 operations a second, separate machines, partitions, clock steps, full disks, switchovers, TLS, pipelines, savepoints,
COPY under faults, triggers, foreign keys, SERIALIZABLE, and a lost disk of a shard without a standby. The only join or aggregate over changing rows was the escrow ledger's.
The index feed was checked through the pages' rows, not its delay.

## Third check

A third model reviewer that wrote none of the code extended the second program for the changes since `e7f40757`.
**It found no wrong answer and no lost write.** Rounds of 60 s ran 123 clients on 3 or 4 shards of one host, with a tombstone sweep every 500 ms.
These checks are new:

| Subject | Check |
|---|---|
| Early claims | Transactions begin with an INSERT of a contended global unique key. They use savepoints, deletes, re-inserts, key changes, ON CONFLICT DO NOTHING, pipelines, multi-statement queries, timeouts, rollbacks and disconnects at COMMIT, beside REINDEX. Each is atomic, no key has two holders, and each conflict has a possible one |
| Key lists | `IN` and `= ANY` return every certain holder, only possible ones, and whole transactions |
| DDL during moves | Every 2 s, an updated table gains a column, with or without a default, or another table is truncated or replaced. Each final value is the last write or the default |

| Build | Standbys | Rounds | Completed operations | Kills and pauses | Old or empty disks | Switchovers | Shards added or removed |
|---|---|--:|--:|--:|--:|--:|--:|
| `a7f66c2c` | With | 10 | 613,042 | 101 | 4 | 10 | 10 |
| `a7f66c2c` | Without | 10 | 503,422 | 109 | 6 | 0 | 14 |
| `6f19783b` | With | 7 | 349,491 | 51 | 4 | 8 | 9 |
| `6f19783b` | Without | 7 | 291,468 | 65 | 7 | 0 | 9 |

A repeat on `1c2a2d86`, with standbys and without the new clients, found no violation in 223,753 operations through 46 faults.

The new checker rejected each of three alterations of a passing record. Directed cases without faults passed too. On `a7f66c2c`, they were 12 transactions
around an early claim, 14 key lists, and 13 prepared statements across ADD COLUMN. On `6f19783b`, they were 18 schema changes, each during a throttled move.

Two observations break no promise:

- The fault injector removed a killed shard's stop marker while `shard remove` was finishing. The supervisor launched that node after it had left the
  configuration. Its PostgreSQL held the port until `down`, and 18 `shard add` commands failed. This was read from the logs and not reproduced.
- On `a7f66c2c`, the key workload got `40P01` 1,176 times for 42,531 commits. It takes two keys in random order and inserts keys twice, and the errors were not
  attributed individually. Two or four clients that each inserted the same key once never deadlocked.

Not covered: time bounds, overload limits, separate machines, partitions, clock steps, full disks, TLS, restores, cancel requests other than by
`statement_timeout`, and TRUNCATE beside early claims. The number of swept tombstones, and whether a move continued or restarted after DDL, were not recorded.

## Fourth check

A fourth model reviewer that wrote none of the code checked P1 to P10. **It found no lost write and no wrong answer to a statement.** It found
three defects, which are fixed, and three limits, which are now known issues.

### Method

`bench verify` gained `--change-stream`. The second program was a Python checker with ten kinds of table, which is not in the repository. Half of its clients read from
standbys. Beside it ran a PostgreSQL 18 subscription of all 38 tables, an exchange query, pages from a global index of a partitioned table, and DDL.

| Promise | Check |
|---|---|
| P1 to P7 | Both programs' rules, as in [guarantees](../docs/guarantees.md#promises) and above |
| P5, P7 with exchanges | A transaction increments one row in each of two tables. Their join over 30,000 rows has equal values in every pair, and a sum of at least the acknowledged increments. The same holds for a restored point, and, without the sum, for the subscriber |
| P8 | Only that the answers stay right beside a slow machine |
| P9 | Each acknowledged write is in exactly one stream transaction, whole and in real-time order, and no failed write is in any. Balances and counters are consistent after each transaction. A resumed session repeats transactions identically and skips none. The applied changes, and the subscriber's tables, equal the final rows |
| P10 | All of these while tables change their placement. The 2 s bound was not checked |

The stream's comparison uses the existing workloads' tables instead of a workload of its own, so it also covers COPY, savepoints, deadlock victims and placement changes.
The first version used the `replication` module's decoder. It now has its own, because `bench` must stay a plain client.

### Runs

All ran on one host whose load average was mostly over 100 on 32 cores. Faults exclude moves and other commands. "All faults" is the default of `bin/verify`.

| Build | Run | Operations | Faults | Result |
|---|---|--:|--:|---|
| `511a5782` | `verify`, standbys, all faults | 466,632 | 40 | No violation |
| Before `26516728` | With the stream: kills, pauses, 5 resizes, 21 switchovers, 10 placement changes | 629,924 | 77 | No violation in 48,771 stream transactions |
| `26516728` | With the stream, standbys, all faults | 611,177 | 84 | No violation in 44,721 |
| `26516728` | With the stream, no standbys | 170,923 | 26 | **Reversed order without a clock** |
| `f28f7ab9` | The same, with more faults of ID servers | 166,135 | 27 | **`0A000` for a placement change** |
| `0df0af64` | The same, after that fix | 1,196,450 | 92 | No violation in 86,399 |
| `7fb60f3c` | With the stream, standbys, all faults | 339,731 | 66 | No violation in 24,775 |
| `9e230a11` | The same on PostgreSQL 18 | 440,461 | 32 | No violation in 34,922 |
| `511a5782` | Python, a whole zone stopped for 30 s, with moves | 36,465 | 4 zones | No violation. The checker's 2 s bound for moves fired, since it did not know of those faults |
| `26516728` | Python, `upgrade-postgresql` from 15 to 18, 16 placement changes | 54,619 | 22 | **An exchange query never ended.** SERIALIZABLE got its documented `0A000` once a lookup needed two shards |
| `c9ab909c` | Python, placement changes, backup, 7 resizes, 19 switchovers | 40,457 | 42 | **The slot was lost**, and the same `0A000`. The restored point passed |
| `f28f7ab9` | Python, four exchange clients, faults of shards and agents | 6,127 | 55 | No violation in 341 exchanges |
| `7fb60f3c` | Python, placement changes, backup, exchanges | 9,157 | 27 | No violation |
| `7fb60f3c` | Python, zones | 4,355 | 3 zones | No violation |

Without a zone, all shards accepted writes again after 6 to 15 s.

### Findings

| Finding | Cause | Outcome |
|---|---|---|
| An exchange query never ended, and ignored a cancel request | The agent's heap had one fetch, created 50 ms after its primary was killed. A task fetches its batches without the checks of the proxy's connection, so that one arrived after the close hook had answered all requests | Fixed; `ClosedExecutorTest` |
| A user that was removed, and added again as `read_only`, could write | Nodes keep a user's access level until they restart, and did so across the removal | Fixed: it cannot log in until the restart; `ConfigWatcherTest` |
| `0A000` for a valid placement change | It named the current placement while another change ran, so it counted as moving no rows before its wait | Fixed: it is planned again after the wait; `PlacementChangeTest` |
| The stream had 11 commits before ones that were acknowledged earlier on another shard | Two of three ID servers were away, so the shards counted their timestamps for about 0.5 s | Known issue. The checker now omits the real-time order within 2 s of two writes that do not overlap and whose timestamps are under 1 µs apart. It would therefore miss a shard that ignores an available clock |
| A switchover 9 s after a new shard's standby became promotable lost the cluster's slot, with an error and no gap | The agent checks its standbys every 10 s, and the first check precedes that state | Known issue; `StreamFailoverTest`. Faster checks would only shorten the period. A fix must keep the standby from being promoted, or give it the slot when it is created |
| One generated statement reached the 120 s timeout of the long `DifferentialTest` | A correlated subquery joins a WITH query of 1,300 rows to a sharded table. Alone it took 1.7 to 3.5 s, and 0.2 to 0.4 s on an unsharded table | Known issue. The guess was that each outer row converts the WITH query's arrays again. Materializing them took 8 to 19 s instead of 16 to 25 s on other data, so that is not the main cause, and the change was not kept |

The other long tests passed on `511a5782`. The 100,000 statements had no difference with that discarded change. Nor had they on `7fb60f3c`, without it and through 940 moves, so the timeout depends on the run.

### Operations, from the manual

- **Users.** Adding, rotating and removing worked, also with an invalid file, CRLF and a byte-order mark. A removal ended an open transaction and a replication connection.
- **Extensions.** `earthdistance` and `bloom` reached old and new shards. Five other names were refused with their reasons. The manual did not say that a trusted one is refused.
- **`upgrade-postgresql`.** From 15 to 17, it resumed after two kills of the command, each followed by `down` and `up`. Sequences, grants, extensions and a global unique key were intact. A point from the middle
  restored only with both versions in `KILOSHARD_POSTGRES_BIN`, which the manual now says there.

Not covered: time bounds, including P8's and P10's; separate machines; TLS; Debezium; publications by bucket range; TRUNCATE and added columns in the stream; the end of the retention;
LISTEN and NOTIFY; clock faults together with standby reads or exchanges; an upgrade on many hosts; and more than about 5,000 operations a second.

### Repeat after the last fixes

Another model reviewer that wrote none of the code repeated the main runs on `f659b7be`, once each, on 8 cores of a busy host. **It found no lost write, no wrong answer and no hang.**

| Run | Operations | Faults | Result |
|---|--:|--:|---|
| `verify` with the stream, standbys, all faults; 86 moves, 6 resizes, 21 switchovers, 7 placement changes | 489,704 | 80 | No violation in 33,839 stream transactions |
| Python, backup, 9 placement changes, 15 moves, 12 switchovers | 21,159 | 22 | No violation, also in 301 exchanges, 794 index pages, the subscriber and the restored point |
| Python, zones, 14 moves | 12,859 | 3 zones, 9 pauses | No violation. All shards accepted writes again after 2 to 7 s |

It also tested three fixes directly, on 3 shards without faults, with scripts that are not in the repository.

| Fix | Test | Result |
|---|---|---|
| `b5c24c41` | 18 placement changes, each followed by ALTER and by another table's change and DROP, beside transfers | 10,260 statements that read after a write or lock were right, without an error. Of 1,463 REPEATABLE READ transactions, 112 got `40001` around the DDL, and the others were right |
| `b5c24c41` | Three kinds of change, each followed by ADD COLUMN, RENAME or DROP, across open snapshots and a blocked statement | Each snapshot from before the change got `40001`. Later snapshots and the blocked statement read all rows |
| `dd19a263` | Deletes with SET NULL, CASCADE and a trigger that reads a busy reference table, with bucket 0 on the last shard | No error in 938 deletes from one table. The copies were equal, and each acknowledged write applied once |
| `dd19a263` | The same with deletes from two tables and updates of their common child, partly during three moves of bucket 0 | The same answers, but 44 of 1,139 deletes got the documented `40P01`, 38 of them in autocommit |
| `b6e14873` | `up` with a `postmaster.pid` that names another live process of the server's account | The shard started with its rows |

The first run of the reference test used up its keys in the first phase, and is not counted. In the second, `pg_locks` showed the repeated write's table lock in 1,130 of 1,432 samples.

Not covered: a saturated page cache loop (`c9becdf5`), the exact interleavings of `3a26907e`, and a slowly read frame (`b68e32f0`). Those diffs were only read, and their code ran in the runs above.
