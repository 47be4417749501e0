# The history checker

## Problem

Each protocol has a simulation, but a simulation shares its author's idea of what can go wrong. The
promises needed a check that sees only what clients see, on real processes. Its workloads and rules
were written from the promises, not from the protocols.

## Design

These options were reasoned about; only the last was built.

| Option | Why not |
|---|---|
| Audit only the final state | It misses stale reads, and a lost write hides behind a write with an unknown outcome |
| Search for a linearization of plain reads and writes | The search grows exponentially with unknown outcomes, and a run has hundreds |
| Make the data name its writers | Chosen: each check is a sort and a few hash maps |

A counter row holds its value and the unique tokens of its last two increments. A lost write is
then one value with two tokens, and a repeated write is one token with two values. The entries of a
transfer have no unique constraint, which would turn a repeated insert into a harmless error. All
writes go to 64 shard keys, and moves draw their buckets from those keys: a move of a random bucket
would nearly always move an idle one.

## Does it catch anything?

`HistoryCheckTest` has a scripted history for each kind of violation. In addition, one rule at a time
was removed in a build that was not committed, and `bin/verify` ran on it with 4 shards.

| Removed | Faults | Result |
|---|---|---|
| The ownership check | `move`, 10 s | 187 violations of P2 and 122 of P4 |
| The hold during a cutover | `move`, 10 s | 248 of P2 |
| The filter for foreign buckets | `move`, 10 s | 2,647, of P2 to P5 |
| The ID ceiling, with clocks that start further back at each restart | `cluster_restart`, 10 s | 12 of P1 (the printed ones are decreasing IDs) |
| Nothing, with the same clocks | `cluster_restart`, 10 s | None |
| The commit counter check | `old_disk`, 40 s | 16,506, of P2 to P4 |
| Recovery of orphaned transactions | `cluster_restart`, 20 s | P6: no recovery within 90 s |
| Recovery's reading of the decision, so that it always rolls back | `cluster_restart,kill`, 60 s | **Missed** in 6 faults |
| The same | `kill`, 180 s | 1 partial transaction, after 32 faults |

The last two rows show the weak point. The time between the decision and COMMIT PREPARED is short,
and most transfers were waiting for an account lock instead. Since then, half of the transfers take
no lock, and `--roles` can direct all faults at the request path. A 20 s run cannot be expected to
find such a defect; `CommitSimulationTest` covers it in every build.

## Isolation (P7)

The first checker accepted a partly visible transaction, because the promises did. It also let the
copies of a reference row differ. Both exceptions are gone, and two workloads were added.

| Option for "no statement sees half" | Why not |
|---|---|
| Transfers and a constant sum | Only a read of all accounts can be checked. Point reads, cached pages and "seen here, so visible there" cannot |
| Record each transaction's writes, and search for dependency cycles | The writes of a transaction with an unknown outcome are unknown too |
| One version for each group of rows | Chosen. Any two rows of a group must agree, in one result and across real time |

The writer also rotates the group's sort keys, so the table's keys are always 0 to 2,047. That makes a sum
and every OFFSET page constant, although rows cross the offset. Some groups span two tables with one row
each, because a rule that looks at each table alone would pass those. A REPEATABLE READ transaction
must also be one instant: it holds no write that started after its first statement, it holds all that
ended before its newest write started, and any two snapshots are ordered.

For locks, the client reads a counter and writes the next value under one of eight kinds of lock on another
key. The counter's existing check finds a lost update.

On the release (635fd07), 20 s without faults on 4 shards gave 2,972 violations in 221,997 operations:

| Kind | Count |
|---|--:|
| Lost updates under an advisory lock, FOR UPDATE, UPDATE, a reference row lock, and that lock through a join | 76, 96, 83, 63, 288 |
| A statement with two versions of one group, in 13 of the 18 read forms | 583 |
| A wrong sum, OFFSET page or sorted page | 471 |
| A page with some entries of a transfer | 337 |
| A read older than an earlier read | 11 |
| REPEATABLE READ refused | 964 |

As a control, it ran on one shard, where no violation was expected. That guess was wrong: a subquery and
a self-join saw two versions of a single-shard transaction, since each step of a plan had its own snapshot.

## What it found

| Defect | Found by | Fix |
|---|---|---|
| A source restored from a copy older than its release served the bucket again. A proxy with stale routing read an old value and lost an acknowledged write | A directed run. Random faults had missed it, because under load some client write always follows the copy | Ownership changes raise the commit counter |
| A disk copied during a shard's last transaction already knew that transaction's ID. It passed the commit counter check and served without the acknowledged write | A directed test, from the limits in [stale-disk-detection.md](stale-disk-detection.md) | `CommitMarker` commits one more transaction when writes stop. A busy shard pays nothing |
| With standbys, one refusal during a drain made the proxy try the standby's agent for all requests. The PREPARE and ROLLBACK of an open transaction went there, and its locks stayed forever | The first random round with standbys: no recovery within 90 s | Open transactions stay on the serving agent, and rollbacks go to every agent of the shard |
| After the last founding shard was removed, no proxy or agent could start: routing version 0 was built from no shards | The ninth round with `resize`, at a `cluster_restart` | Version 0 then lists the added shards |
| ZooKeeper does not flush its first snapshot. After a power loss about a minute after founding, `snapshot.0` was empty on all three members, and none could start | Power loss on separate machines. SIGKILL keeps the page cache, so no local fault shows it | A member flushes its snapshot before it votes |

## Recorded runs

None of these runs has a violation. Those in the table are `bin/verify` with every fault
kind that applies, on a shared 32-core host. `--duration` counts seconds of traffic only.

| Cluster | Arguments | Commit | Operations | Node faults | Bucket moves | Shards added, removed | Switchovers |
|---|---|---|--:|--:|--:|--:|--:|
| 4 shards | `--duration 720` | `f5c9f21` | 4,101,362 | 167 | 281 | 6, 6 | |
| 8 shards with 8 agents, so a shared cache | `--duration 720` | `f5c9f21` | 3,717,678 | 156 | 244 | 6, 6 | |
| 3 shards, 1 standby each, shared cache | `--clients 2 --duration 360` | `e153c16` | 957,784 | 74 | 151 | 3, 3 | 14 |

On 10 virtual machines, with 4 shards of which 3 have a standby, `bench verify --duration 240` finds
no violation in 310,920 operations while buckets move. The faults are 7 power losses (2 of them on
all database and ZooKeeper machines at once), 4 partitions (1 of them one-way), 2 disks limited to
20 operations a second, and clock steps of -200 ms, -1 hour and +1 year. That run used the code of
about commit `f34ab2d`.

## A false alarm

With 3 agents, 3 replicated shards and the shared page cache, a run at aed3941 ended after 923,001
operations with "a fault did not end". The `old_disk` fault had tried to copy a directory that the
supervisor had renamed for `pg_rewind`. The injector now copies only while it holds the node's process
paused, and no check changed. The same arguments at 227f284 (`--seed 31 --duration 480`, without
partitions, full disks or cluster restarts) gave no violation in 967,592 operations and 76 faults.

## Wrong guesses

- **More load finds more.** Both old-disk defects need a shard that is idle.
- **Every client should use every proxy.** That checks reads after writes across proxies, but one
  paused proxy then blocks all clients within milliseconds, and nothing runs during the fault. Half
  of the clients now use one proxy.
- **A false alarm.** After an error, the client closed its connection. When pgjdbc's `close` failed
  too, its exception, which has no SQLSTATE, replaced the first and counted as a permanent error. The
  client now records the first error; no rule changed.
- **A second false alarm** ended seed 26 on `3cf6713` after 34 faults. During `full_disk`, an update had to
  extend its table before any WAL write stopped the server. PostgreSQL reports the file size limit as
  XX000, not 53100, and the checker counted a permanent error. It now accepts that one message, and still
  checks that the write was not applied. The one XX000 among the errors of the 8-agent run on `f5c9f21` is
  therefore that message: the run had five full shard disks, and any other XX000 is a violation.
- **A race in the injector.** It ended a run in its 17th round, after 215 faults without a violation.
  An `old_disk` fault of 254 ms deleted the copy while the supervisor was still writing configuration
  files into it, so the shard never got its own disk back. The injector now waits for the process.
- **Counting `bucket move` commands.** In the first runs, the random target could already own the
  bucket. Those are now skipped and not counted.
