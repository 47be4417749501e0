# Consistent backups

## Problem

Each shard could be backed up alone, but no set of recovery targets was consistent. Restoring all shards to
one time can keep a `COMMIT PREPARED` and lose its decision, give a bucket two owners, or keep a row
without the global index entry that was written before it.

## The restore point

| Option | Verdict |
|---|---|
| `recovery_target_time` | A commit's timestamp is taken before its WAL record, by another clock on each host |
| Block only commit decisions, as Citus does | Covers two-phase commit. It misses dependencies between single-shard commits: an index entry and its row, a sequence and its value, a client's own order |
| Search the archived WAL for a consistent line afterwards | Blocks nothing, but needs a WAL decoder, and cannot see a client's order either |
| Carry a point number on every message (Lai and Yang) | Blocks nothing, but touches every message, and again misses clients that use two proxies |
| The cuts of REPEATABLE READ | They wait for the commits in progress and for fences, which a backup does not need. They do not cover cutovers or the deletion of decision rows |
| **Pause new commits inside PostgreSQL** | Chosen |

Every commit already calls `mark_commit`. It now waits while a flag is set. The controller sets the flag on all shards,
and then each shard creates its point and clears its own flag. Nothing is drained. A commit that precedes one shard's
point passed the flag before the second round began, so everything that had finished before it precedes all points.
Triggers make the two writes without a mark wait too: changes of ownership, and the deletion of decision rows. Prepared
transactions may span the point, and the agents resolve them as after a crash.

The flag is a sequence, set with an asynchronous commit: that needs no flush, and it is visible under any snapshot. It was first an unlogged
one. On PostgreSQL 15.18, a standby that was promoted soon after the sequence's creation then failed every commit with `bad magic number in
sequence`. A logged flag is set in every restored cluster instead, so a starting agent clears it. Two other forms were
dropped on paper. An advisory lock shares its key space with clients, and a wait for it fails under a client's
`lock_timeout`. A deadline in the flag would block commits for as long as the clock had stepped back. Instead, a commit
that has polled 250 times clears the flag, and a point counts only if the flag still has the controller's value after it.

## Archiving

| Option | Verdict |
|---|---|
| pgBackRest | A further program, with a stanza and a configuration for each shard on each host |
| `archive_command` | Needs a restart to turn on, also on attached servers. A point every 5 s needs a segment switch, so 4 MB for each idle shard each time |
| `pg_receivewal` | A supervised process and a WAL sender for each shard, and no way to ask whether a position is durable without `--synchronous`, which flushes at every commit |
| **The controller reads the flushed WAL through SQL, under a physical slot** | Chosen. One session for each shard, and the point's file is written after its WAL is durable |

The archive holds `pg_basebackup` directories and ordinary segments, and PostgreSQL's own recovery replays them. All WAL passes
through the leading controller. That is the limit of this design; the agents could copy their own shards' WAL.

Each copy ends with a record that contains a random value, and the next one first compares those bytes. A shard that was reset
to an old disk, or whose WAL is gone, thereby starts a new chain with a new base backup. A failover continues the chain on the next timeline.

## IDs after a restore

The ceilings in the archive do not cover IDs that the original issued after its last point, or still issues while someone
inspects the restored copy. The restored cluster therefore uses other server numbers. The last ceiling is
also its floor, which covers a later generation whose numbers wrap around.

## Measurement

One run on a shared host: 8 shards, 1 million orders, 5,000 operations a second, 15 s for each row. There was no error.

| State | p99 of `get_order`, ms | `place_order` | `transfer` |
|---|--:|--:|--:|
| No backup | 6.9 | 9.2 | 19.2 |
| During `backup create`, which took 7.7 s | 6.6 | 24.0 | 30.5 |
| Archiving, with a restore point every 5 s | 5.6 | 7.5 | 14.0 |

The base backups miss the 25 ms target for writes. They probably compete with the WAL for the one disk, and are not throttled.
