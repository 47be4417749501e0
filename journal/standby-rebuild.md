# Rebuilding a standby under load

## Problem

A rebuilt standby streams only after it has replayed all the WAL that was written during its copy. Until then the primary must keep the newer WAL.
The standby's own slot had exceeded `max_slot_wal_keep_size` during the copy: 2,000 random updates a second write 17 to 24 MB/s, so 8 GB last 6 to 8 minutes.
At a twentieth of the default limits, with the copy paused for 90 s, two rebuilds in a row ended in "requested WAL segment has already been removed".

## Options

| Option | Verdict |
|---|---|
| A higher limit | Fills the primary's disk instead, and a larger shard exceeds it again |
| `pg_basebackup --slot` | Covers the copy. The final fsync and the replay also grow with the shard, and nothing advances the slot during them |
| `pg_receivewal` beside the started standby | The two compete for one slot, so the controller needs a handover. After a crash of the launcher, the orphan fills the disk |
| Restore from the backup archive | Not every cluster has one |
| **The launcher spools the WAL and replays offline** | Chosen |

The launcher reads each complete segment through SQL, under a temporary slot that ends with its session. After the copy, while the backlog exceeds
half of the limit, it requests a checkpoint and replays up to it in a server that accepts no connection. That server shuts down with a restartpoint, so the next round
starts there. If replay is faster than the load, the primary writes less than the remaining backlog while the standby replays it. The temporary slot is then copied to the standby's own.
A small or idle shard needs no round. The controller and the promotion rules are unchanged.

A single-user server would be simpler to run, but has no checkpointer, so it neither removes WAL nor records its progress.

## Test

`FailoverTest.rebuildSucceedsWhileThePrimaryWritesMoreWalThanItRetains` pauses the copy while the primary writes 2.5 times the limit.
Its first version did not lose WAL without the replay rounds and the slot's handover, because a small standby streams before the next checkpoint.
`recovery_min_apply_delay` did not help either, because it applies only once the standby answers, and the controller then creates the slot again. The test now pauses the starting standby.

## Not covered

A long `pg_rewind` can still lose its WAL. That costs one attempt, since the next repair is a rebuild.
