# What an interactive transaction costs, step by step

Figures are from PostgreSQL 15 on 6 CPUs that the load generator shared, while other work kept the host's load average between 30 and 80.
Gains with ± come from commit d692cd2d, which switches the variant every 600 ms inside one running cluster (`benchmarks/commit-slices` there).
They are means of 7 to 24 rounds with their standard error, on 12 shards. "Half" means that half of the shards got another SQL function, and that
the CPU time of both halves was measured at the same time.

## Problem

`checkout` ran at a third of one PostgreSQL, against a target of 0.6, and `hot-stock` at a quarter, against 0.45. At commit c59aa665, on 24 shards:

| CPU µs for one transaction | Shards | Agent | Proxies | One PostgreSQL |
|---|--:|--:|--:|--:|
| `place_order`, three statements on two shards | 834 | 203 | 118 | 233 |
| `update_status`, two statements on one shard | 310 | 89 | 87 | 172 |

## Steps

Each row is one request to the agent and one exchange with a backend. It wakes the proxy twice, the agent twice and the backend once, and each flush wakes the backend again.
A commit record adds a wake-up of its thread and one of the agent. The last column is the gain in transfers a second when the step's bookkeeping is omitted, which is unsafe.

| Shard | Statements | Flushes | Without its bookkeeping |
|---|---|---|--:|
| A | BEGIN, the client's statement | | |
| B | BEGIN, the client's statement | | |
| B | Footprint locks (now removed), `record_commit`, PREPARE | WAL | +9% ±3 |
| A | `record_decision`, COMMIT | WAL, commit record | +16% ±3 |
| B, on a superuser's backend | BEGIN, the decision row, COMMIT, COMMIT PREPARED | WAL, commit record | +7% ±1 |
| All, with the commit records | 12 statements, from 13 | 5 | +38% ±3; `checkout` +23% ±2 |

A transaction on one shard has its statements, then `record_commit` and COMMIT, with two flushes. `record_commit` is 26% of its time in PostgreSQL (half):
9 points for entering a PL/pgSQL function with SECURITY DEFINER, 7 for 32 of the 33 `nextval` calls, and 10 for the message, one `nextval` and the checks.

In `perf`, flushes were 13% of the backends' samples, receiving 7%, COMMIT PREPARED 7% and PREPARE 3%. The agent's largest item was sending to backends, at 14%. The rest of all three profiles is flat.
An exchange costs a backend 140 µs here and 47 µs in one PostgreSQL, with the bookkeeping included (calculated from the first table).

## Roofline

Without any bookkeeping, and so without detection of old disks, recovery or a change stream, `checkout` gains 23%. **No design with one PostgreSQL transaction for each part reaches 0.6**, which needs about twice the rate below.
Only parts that share a PostgreSQL transaction can. That was not built. Intent rows cover only inserts under five conditions, for a calculated 25%, and
moves, cuts, restore points, caches and the change stream would each have to treat them as prepared parts.

## Changes

| Change | Gain by itself |
|---|---|
| The footprint is in the prepared transaction's name, instead of in advisory locks | With the locks, `checkout` is 8.9% ±2.3 slower, and transfers 3.4% ±3.1 |
| A part whose writes have matched no row rolls back instead of preparing | One write and two misses by key: 1 commit mark instead of 4, and 333 instead of 249 a second for one client, in one run |

A name has room for about 11 keys or 48 buckets, where the locks held 16 keys and any set of buckets. A larger part therefore fences more after a restart of its agent. So do the parts that commit 32eb72d9 left prepared.

The empty parts were meant for updates by a column that does not route. That guess was wrong: such a plan already locates its row first, and gained nothing.
The first test passed without the change for the same reason. Ranges, lists of keys and misses by key do gain. A part still prepares if a trigger, function or subquery may have written or locked something.
The first version missed two locks behind a count of 0: a row that a BEFORE trigger skips, and one that OFFSET discards.

## Result

**Both targets are missed.** Commit b3d0b6a6 on 24 shards with 500,000 orders, against one PostgreSQL on the same 6 CPUs, in three alternating runs of 3 to 5 s without a wrong answer:

| ops/s | Kiloshard | One PostgreSQL | Ratio of medians | c59aa665, an hour earlier |
|---|---|---|--:|---|
| `checkout`; 384 and 64 connections | 10,535; 10,506; 11,089 | 36,150; 38,071; 33,789 | 0.29 | 8,799 to 10,143 in four runs |
| `hot-stock`; 50 connections | 11,899; 10,849; 10,004 | 37,727; 33,674; 35,697 | 0.30 | 11,533 in one run |

The last column did not alternate with the others, and the builds differ in more than these changes, so it shows no gain by itself. The targets' setting, 64 shards on 16 cores, was not measured.
A first series had ratios of 0.6, because PostgreSQL still held the rows of an older loader and failed the checks.

## Rejected

| Option | Result |
|---|---|
| Delay COMMIT PREPARED by 25 to 100% of the part's age, for larger groups, until a request waits for it | +4.0% ±1.8 with 256 connections. With 128, between −7.5% ±8 and +0.8% ±2.4 |
| `commit_delay` of 1 or 3 ms (half) | No change in CPU time |
| The part that has updated a row decides, instead of the first | `checkout` −5% ±6 |
| Each shard's backends on one CPU | The same CPU time, and 4 to 17% fewer transfers |
| Fewer transactions at once | 32 connections cost no less for each transaction than 384 |
| The bookkeeping inlined, behind a domain's CHECK instead of SECURITY DEFINER (half) | 3% less time in PostgreSQL, for grants to clients' roles |
| DISCARD SEQUENCES and one `nextval` (half) | 3% less, but every commit would drop the caches of users' sequences |
| One call for the mark, and no test for a restore point (half) | A bound of 10% of a transfer's time in PostgreSQL. It needs a sequence for each concurrent commit, and the pause in the agent |
| The decision's INSERT without RETURNING (half) | No change. Without the INSERT, 6% less |
| One shared mark after a group of commits | About 10% of PostgreSQL's time with groups of three, and a loss below 1.4 (calculated) |
| The decision's commit record during COMMIT PREPARED | Not built. Omitting both records gave +30% with 2 connections, +9% with 24 and nothing with 256. Half of that would cost a further request |

## Both protocols stay, and so does HOST_BUSY

| Connections | Idle CPU time | One round, against a decision shard |
|--:|--:|--:|
| 2 | 66% | +41% ±3 |
| 6 | 49% | +12% ±5 |
| 12 | 41% | +2% ±4 |
| 24 | 30% | −8% ±3 |
| 256 | 14% | −3% ±2 |
| 128, `checkout` | | −6% ±3 |

The rates cross at a utilization of about 60%, close to the hint's threshold of 50%.
