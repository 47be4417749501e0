# Detecting a shard that returns with an old disk

## Problem

A shard restored from a copy starts normally and answers with old rows. Nothing inside the copy
says that it is old, so something outside must remember a later commit, and the shard must be able
to tell whether it has that commit. The mark has to cost almost nothing, since every commit makes one.

## Options

| Mark | Result |
|---|---|
| WAL position | Not built. Start-up WAL overtakes a few lost commits, and a server that has started twice no longer knows where its recovery ended |
| A counter row updated in each commit | Not built. Its version chain grows for as long as a move's snapshot is open |
| `setval` with a number from the agent | Not built. Two backends can store their numbers in the wrong order, and a healthy disk then looks old |
| Transaction ID | The first design, up to commit `df37593`. It is free, but missed two cases, see below |
| A sequence that takes 33 values for each commit | Chosen |

A transaction gets its ID at its first write. A copy taken after that knows the ID although it lacks the
commit, and only a marker transaction, up to 2 s later, told the difference. Automatic `ANALYZE` on a
restored server also uses transaction IDs, and so hid as many lost commits.

A sequence had been rejected because PostgreSQL logs it 32 values ahead, so a crashed copy seems to have 32
more commits than it has. With `CACHE 33`, every fetch writes its own WAL record, and 32 is less than one
mark. Nothing else uses the sequence, and the mark is the last statement before the commit. `COMMIT
PREPARED` gets its mark from a transaction that is rolled back just before it, which waits for no flush.

The backend's cache must be empty at the next mark. These are the median times of a two-statement
transaction through a Unix socket with `fsync` off, in µs. Each cell has three alternating runs of 5,000
on a busy host, sorted, so compare the lowest.

| Last statement | Runs |
|---|---|
| `pg_current_xact_id_if_assigned()` | 25, 73, 136 |
| `setval` | 27, 27, 41 |
| A function with `DISCARD SEQUENCES` and one `nextval` | 29, 32, 131 |
| 33 `nextval` calls in one expression | 35, 35, 79 |
| A function with a loop of 33 (chosen) | 37, 39, 143 |
| 33 calls over `generate_series` | 38, 42, 83 |

`DISCARD SEQUENCES` would also drop the caches of users' sequences at every commit. The plain expression
needs a grant on the sequence to clients. The chosen form costs about 12 µs for each commit, which a batch
shares. [With cold caches](cold-caches.md) it is 8% of the backends' CPU time.

The counter is `epoch << 32 | marks since the epoch began`. Each activation stores its epoch and the
position of the sequence. A disk has a mark if it knows the epoch and began the next one at or above
it. Later writes cannot hide the loss, because that boundary never moves.

## More than 2^32 marks in one epoch

The first version restarted the shard's runtime, without draining, before the low 32 bits ran out: every 23 days at 2,000 commits a second.
Open transactions got `40001`, and a running move started again.

| Option | Result |
|---|---|
| Drain before the restart | Not built. A move or a session lock outlasts any drain |
| Insert an epoch row while serving | Not built. Backends, leases and entry fences all hold the epoch, and marks race with the new start mark |
| Shift the epoch by more bits | Not built. It needs 31 bits, and stored counters would change their meaning |
| Let the count carry into the epoch's bits | Chosen. It adds no statement and changes no stored value |

Epochs advance by one a second and the carry by one in weeks, so the numbers in between are free. The next epoch is also
computed from the sequence, so that this does not depend on the clock. A counter belongs to the highest known epoch at or below
its high bits. If its real epoch is unknown to the disk, the offset exceeds the marks of that known epoch, and the disk is refused as before.

## A copy that ends inside a commit

A copy can hold a mark without the commit record that follows it, for instance while a deferred
constraint waits for a lock. One number cannot name the last commit exactly, because concurrent commits
reach the WAL in another order than their marks. The agent therefore also remembers its last 256
transaction IDs and asks a returning disk for their status. Those IDs cannot have been reused, since the
mark's WAL record carries them. The next mark passes this knowledge on to the other witnesses, and
`CommitMarker` makes one when writes stop.

## A crash of the whole host

The agent saves its counters once a second. A transfer, a crash of all processes within that second, and one disk
from before the transfer left no witness, and half of the transfer was served for good. The other shard of the transfer
knows that it happened, so each part now stores its partners' counters in `kiloshard.partner_commits`.

| Old shard | Witness | How the row becomes durable |
|---|---|---|
| A prepared shard | The decision shard, which gets the counters of the PREPARE replies | In the decision's commit |
| The decision shard | Each prepared shard, which gets the counter of the decision's reply, or of an inquiry | The mark before `COMMIT PREPARED` now commits asynchronously instead of rolling back, and that command flushes it |

Neither adds a message or a flush. Updating one row for each partner would serialize commits until their flush, and `setval`
can store two values in the wrong order, so rows are inserted, and compacted every 30 s. They have since been
[merged with the decision rows](commit-cpu.md).

Agents exchange the highest counters before they first serve a shard. Waiting for every witness without limit would let one
dead shard stop all others after a restart, so the wait ends after 5 s. The exchange goes both ways for that reason: a late
witness has the old shard stopped before it serves its own half. A shard with a standby does not wait, since that would delay failovers.

The first test of a late witness expected the current disk to serve again once it was put back. It is refused, rightly: the
old disk has served in an epoch that the current one lacks, and could have acknowledged writes. `node accept-data-loss` resolves it.

Two cases remain. Two agents that cannot reach each other for 5 s both serve until they can. A copy that ends between the mark
and the commit record of the last cross-shard commit before the crash passes the check.

## Repair after an accepted loss

An accepted disk first served at once. Its reference tables then differed from the other shards', and
pages omitted the rows whose global index entries it had lost. Accepting now negates the shard's catalog
version, so the existing version check rejects client statements. One transaction replaces the reference
rows, stores the current catalog and marks all global indexes as not ready; the ordinary build follows.
The DDL log is not replayed, because its statements were validated against other rows and it omits TRUNCATE.

## Wrong guesses

- **Epochs that count by one.** Stop, copy, start (epoch 6), write, stop, restore, start: the
  restored disk issues epoch 6 again, and its new commits overtake the lost ones. An epoch is now at
  least the seconds since 2025, so the lost epoch stays unknown to that disk.
- **That the agent's file was tested.** The test agent kept its files inside the data directory, so
  restoring the old disk restored the witness too. The first test that restarted the agent showed it.

## After an accepted loss

`node accept-data-loss` only cleared the stale flag. Reviews and an independent checker then found that everything else on the old disk was
old too, and silently so.

| Old state | Effect | Fix |
|---|---|---|
| Bucket ownership | A moved bucket had two owners, or none | The shard adopts the routing table's newer claims |
| Reference tables | Joins differed by shard | They are copied from a healthy shard before it serves |
| Global index entries | Pages lacked rows of healthy shards | Every global index is rebuilt |
| The schema | After unrelated DDL, the shard accepted a duplicate under a unique index | The disk is refused |
| Sequences | They repeated values that other shards held | They advance past the values of the columns that they fill. The command names the other sequences |
| Rows that refer to a reference row deleted since | Orphans under a validated foreign key | The command prints their count and a query that finds them |

Orphans are not repaired. Restoring the reference row would undo an acknowledged delete on healthy shards, and running the key's ON DELETE action
would remove rows that a lost commit may only have pointed elsewhere. A fixed jump for the other sequences could overflow an application's
32-bit field. [copied-row-checks.md](copied-row-checks.md) covers reference rows that no longer satisfy a CHECK.
