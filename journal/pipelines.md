# Statements that arrive together

All figures are from a shared, busy host: 16 shards, 2 proxies, pgbench and one plain PostgreSQL on the same 5 CPUs,
200,000 to 400,000 orders, 64 connections, two runs of 3 s. Rates vary by a third between runs, and the CPU time per
transaction by about a fifth. Other work changed the commit protocol and the batching between the first and the last figures.

## Problem

A proxy ran one message at a time. A pipeline of 20 lookups took 20 round trips (12 ms for one client, against 0.5 ms), and
20 inserts took 20 and then a commit on 12 shards. Each reference write and each multi-row INSERT paid for such a commit
too: 18 ms and 8 ms of PostgreSQL's CPU time.

## Rooflines

Calculated. 20 random keys fall on 11.6 of 16 shards, and 10 keys on 7.6.

| Path | Unavoidable work | One PostgreSQL, measured | Best ratio |
|---|---|--:|--:|
| 20 lookups | 20 × (16 µs in a batch + about 15 in proxy and agent) = 620 µs; one round trip | 600 µs | About 1 |
| IN list of 20 | 11.6 × (25 + 20) = 520 µs, since each shard needs a statement | 165 µs | 0.3 |
| 20 inserts | The inserts, plus 11.6 commit parts of 540 µs = 6.3 ms | 1,400 µs | 0.18 alone, 0.6 if 16 clients share |
| Reference write | 16 updates of 33 µs, plus 16 commit parts = 8.6 ms | 160 µs | 0.02 alone, 0.15 if 16 clients share |

So concurrency alone could not reach the targets for writes. The commit had to be shared between clients.

## Collecting the statements

Two ways were considered. Looking ahead in the input and simulating Parse and Bind needs a second interpreter of the protocol, which
can disagree with the first after the writes have committed. `Pipeline` instead handles each message normally, but defers Execute and
holds the replies. Only messages for the unnamed statement and portal can pass a deferred Execute, so one saved reference undoes them
after an error. pgjdbc sends a row limit of 1 with each statement of a batch, so a limit prevents deferral only if rows come back.

## What concurrency can break

| Risk | Example | Rule |
|---|---|---|
| Visibility | A client reads a flag and then the data. Run concurrently, it can see the flag without the data, even if two separate transactions wrote them | See below |
| Lock order | Two batches update rows in key order. PostgreSQL cannot deadlock, but two shards in parallel can | `lock_timeout` of 50 ms, half the deadlock detector's minimum wait. The whole group is undone: one that kept its later locks while it waited would still deadlock |
| Order of errors | Statements 3 and 5 both fail | Any error undoes the group, and the statements run one by one |

The undo is a new transaction if nothing has been written yet, and otherwise a savepoint. Redirects, notices and results that need a
portal take the same way out, so the concurrent path has no retry logic of its own.

The validation of a multi-shard statement is too weak for visibility, because it ignores transactions on one shard. Each call
therefore asks for the time since any commit to its table and bucket. A result is **quiet** if that commit precedes the group: it equals
the state at the group's start. It is **locked** if it wrote the one row that its unique key names: it holds until the transaction ends.
A group is valid if it consists of quiet results, then at most one other, then locked ones. Plain inserts and updates by key thus
pass under any write load. Reads keep their valid prefix, and the next group is at most twice as long as that prefix.

Known cost: the history has one time for each bucket. At 100 commits a second in each bucket and 2 ms for a group, one read in five is not quiet
(calculated), so groups shrink to about five. A history by key would fix that for lookups by shard key, but not for those by ID.
A batch of `ON CONFLICT DO NOTHING` with duplicates fails validation under such load, and its statement backs off exponentially.

## One request for many executions

The agent runs a transaction's requests one at a time, each with an exchange with PostgreSQL. Pipelining those would need admission,
fences and cancellation for several statements in flight. A **repeated call** is instead one statement with the parameters of up to 63
executions, admitted and observed once. Its limit: different statements on one shard still take a round trip each.

## Sharing a transaction

`SharedTransactions` runs the whole transactions of several clients as one distributed transaction. That equals committing them back to
back, provided that every shard runs them in the same order and that no write can observe its transaction (no triggers, deferred
checks or functions). A multi-row INSERT joins as one call for each row, and a reference write as one repeated call for each copy.
A failure halves the group size and requeues the members; a member that fails alone takes the ordinary path. After 500 ms all members do.

Only transactions of one repeated statement share, and only if they write one shard or at least a quarter of all. Eight transfers on 64 shards
would rarely have a shard in common, and would each wait for 14.

| When a second group starts | Reference write: PostgreSQL's CPU time | Rate |
|---|--:|--:|
| No sharing | 18,000-18,800 µs | 130-145/s |
| At most two groups | 1,500-1,520 | 1,070-1,130 |
| One group at a time | 1,190 | 1,180-1,320 |
| When as many members wait as run | 1,520-1,580 | 990-1,050 |

The third rule was expected to settle at two groups of half the clients. It did not: a group that ends finds few members waiting, and
starts a small one. One group at a time would make two clients take turns. The chosen rule starts a group when the square of the
running members wait, which is no wait for two clients and one group at a time from about six.

Found on the way:

- A failed INSERT into a reference table with a `serial` key drew its values twice, which a differential test saw. Such inserts do not share.
- A cancel request must not fail a statement whose shared commit has happened. The first version forgot the cancellation, and with it a
  disconnect, so the rest of a query could open a transaction for a client that had gone. It is now only postponed.

## IN lists

Every shard looked up all 20 keys. `KeyPruner` sends NULL for the other shards' keys, or a shorter array, if the statement reads one table
and uses the parameter once. The text stays the same, and PostgreSQL 15 keeps its generic plan (checked in `pg_prepared_statements`).
By itself this took the shards from 530-565 µs to 335-345, or 29 µs each, which is the roofline. What remains is the statement for each shard.

## Duplicate keys

An error rolled back the earlier writes of its batch, which replayed, and the failed statement ran again alone. Single-row inserts from
256 connections, in thousands a second, two runs each:

| Duplicates | 0% | 3% | 10% | 50% |
|---|--:|--:|--:|--:|
| Replay | 17.3, 18.7 | 12.0, 13.0 | 10.4, 10.6 | 5.9, 5.4 |
| A statement that often fails runs alone | 18.4, 20.0 | 12.8, 15.1 | 5.4, 5.5 | 5.2, 5.9 |
| It runs under a savepoint | 19.5, 20.4 | 17.9, 17.4 | 16.3, 16.8 | 12.2, 16.2 |

Running alone, the obvious remedy, lost: the successes no longer share a commit. It is the commit "Run writes that often violate a constraint alone".
The savepoint version needs no round trip to recover. It sends `statement; SAVEPOINT; Sync; ROLLBACK TO` unconditionally. After a success the
rollback goes to the new savepoint and undoes nothing, and after an error PostgreSQL has skipped that SAVEPOINT.

## Results

Transactions a second, and in parentheses the CPU time of proxies, agent and shards together, in µs. pgbench competes for the same CPUs
and other processes disturb a chain of hops more than one server, so the ratio of rates is lower than that of CPU times.

| Shape | Before | After | One PostgreSQL | Ratio of rates | Of CPU times |
|---|--:|--:|--:|--:|--:|
| 20 lookups | 990-1,220 (2,300) | 3,000-3,600 (700) | 11,200-12,600 (340) | 0.28 | 0.49 |
| IN list | 3,060-3,560 (1,130) | 3,830-4,370 (590) | 26,500-27,700 (150) | 0.15 | 0.26 |
| `ON CONFLICT DO NOTHING`, all duplicates | 13,900-14,700 (190) | 19,600-19,800 (110) | 89,000-90,800 (36) | 0.22 | 0.33 |
| Reference write | 130-145 (26,100) | 1,140-1,320 (1,750) | 17,300-20,700 (150) | 0.065 | 0.09 |
| INSERT of 10 rows | 330-360 (11,100) | 1,190-1,390 (1,820) | 5,870-6,110 (560) | 0.21 | 0.31 |
| 20 inserts | 160 (22,700) | 1,060 (2,100) | 2,750-2,900 (1,210) | 0.38 | 0.58 |
| Page of 16 KB rows | 1,170-1,600 (1,620) | 1,380-1,730 (1,490) | 5,700 (630) | 0.27 | 0.42 |
| Page beside 500 updates a second | 9,400-11,500 (270) | 14,000 (160) | 22,300-22,900 (175) | 0.62 | 1.06 |

The third and the last row gained nothing from this work: they were on the batched path already. PostgreSQL's own time for the 20 lookups was 600 µs
in the first run, which shows the noise. For one client, 20 lookups went from 12 ms to 2.6 ms, and 20 inserts from 28 ms to 10 ms.

A page of wide rows is 320 KB, which the proxy copies seven times and the agent four, the kernel included; copying is the largest item in both profiles. Sizing the
merge buffer in advance was within the noise. The shape once fell to 285 a second: filling its listing exceeded the 2 MB limit of a page's queries,
which had gone unnoticed while concurrent pages shared those queries. A fill now has 6 MB.

### Interfaces

One client inserts 20 or 5,000 rows for random keys, with a commit. Medians in ms, Kiloshard / one PostgreSQL, one run.

| Interface | 20 | 5,000 |
|---|--:|--:|
| Statements with literals in one query | 9.8 / 1.5 | 163 / 108 |
| One INSERT with literals | 9.2 / 0.8 | 128 / 43 |
| pgjdbc `Statement` batch | 7.7 / 1.4 | 171 / 168 |
| pgjdbc prepared batch, autocommit | 8.8 / 0.8 | 251 / 56 |
| The same in a transaction | 11.0 / 0.9 | 132 / 43 |
| The same with `reWriteBatchedInserts` | 9.8 / 0.8 | 41 / 18 |
| A batch of updates by key instead | 9.9 / 1.5 | 148 / 79 |
| psycopg `executemany` | 15.2 / 1.7 | 248 / 66 |
| COPY FROM | 13.0 / 0.9 | 20 / 14 |
| COPY TO instead | 3.3 / 0.2 | 7.2 / 5.5 |
| A query with `= ANY` instead | 2.3 / 0.3 | 11.8 / 21.8 (28.8 before pruning) |

Every small write costs the same, because the commit on 12 shards dominates and a lone client has nobody to share it with. A large prepared batch
arrives in parts of a few hundred statements, each of which needs a savepoint on every shard, or in autocommit a commit.

### Faults

36 clients ran batches, multi-row inserts and reference writes while a shard and then the agent were killed. All 2,458 acknowledged transactions had their
10 rows once, the 6 that got 40001 had none, and the copies of the reference table held exactly the 1,421 acknowledged increments.

## What remains

- Different statements for one shard run one round trip after another, and a transaction of different statements shares no commit.
- Statements that a Sync separates, REPEATABLE READ transactions and FOR UPDATE run one by one.
- The members of a shared transaction depend on each other's shards once its commit has begun, so one lost shard can give all of them an unknown outcome.
