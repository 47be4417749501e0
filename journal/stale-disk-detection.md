# Detecting a shard that returns with an old disk

## Problem

A shard restored from a copy starts normally and answers with old rows. Nothing inside the copy
says that it is old, so something outside must remember a later commit, and the shard must be able
to tell whether it has that commit. The mark has to cost almost nothing, since every commit makes one.

## Options

These were reasoned about; only the last was built.

| Mark | Why not |
|---|---|
| WAL position | The checkpoint and the agent's own writes at start-up overtake a few lost commits |
| A sequence | PostgreSQL logs 32 values ahead, so a copy of a running server hides up to 32 commits |
| A counter row updated in each commit | One more heap update and WAL record per commit, and its version chain grows for as long as a move's snapshot is open |
| Transaction ID, relative to the agent epoch | Chosen: PostgreSQL assigns and logs it anyway, and reading it is one trivial statement per batch |

The counter is `epoch << 32 | (xid - first xid of the epoch)`. Each activation stores its epoch and
first transaction ID. A disk has a commit if it knows the epoch and began the next one at a higher
transaction ID. Later writes cannot hide the loss, because that boundary never moves.

## Wrong guesses

- **Epochs that count by one.** Stop, copy, start (epoch 6), write, stop, restore, start: the
  restored disk issues epoch 6 again, and its new commits overtake the lost ones. An epoch is now at
  least the seconds since 2025, so the lost epoch stays unknown to that disk.
- **Taking the boundary after fencing.** It has to come after fencing when an earlier agent could
  still commit, but that uses two transaction IDs and hides the loss of exactly one commit. After a
  server restart no earlier agent has a backend, so the first transaction ID is the boundary there.
  `ShardRestartTest` loses one commit.

## Remaining limits

The witnesses are the agent's memory, its file, its ZooKeeper record (each at most about a second
behind) and every proxy that saw the reply. A loss goes unnoticed if all witnesses of it are lost,
if every lost commit belongs to a transaction that had already written when the copy was taken and
the shard failed before the next marker (see [history-checker.md](history-checker.md)), or
if automatic `ANALYZE` uses as many transaction IDs as were lost before the agent connects.
