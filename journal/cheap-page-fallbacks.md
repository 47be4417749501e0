# Cheap fallbacks for pages

These measurements are of commit 36212a10 alone. [Stable page overload](stable-page-overload.md) combines it with further changes.

## Problem

[Pages under overload](pages-under-overload.md) names two loops in which one shard's state costs queries on all shards:
a late read at a timestamp (loop 4), and the invalidation of a deep listing (loop 6). **Neither change below has run at full size.**

## A late read

A shard kept its history for 250 to 500 ms. By the code, a backlog exceeds that in four ways:

- the call arrives late;
- it waits in a batch's queue, a commit overtakes it, and only then does it need a snapshot;
- a new holder begins late, but its age counted from its request, so it could replace the oldest one at once; and
- the earlier commits and the snapshot take longer than their timeout of 500 ms.

| Option | Verdict |
|---|---|
| Pin a holder when the request arrives | Covers only the second way. Pinned holders also count against the limit of four |
| The repetition asks all shards to retain its timestamp | Two more messages and a snapshot on each shard, and that request waits behind the same backlog |
| Repeat only the refused call | The shard has lost that timestamp for good |
| A longer history everywhere | Every frequently updated row pays for it |
| **The history follows the age of the shard's recent reads** | Chosen. No message, and no cost while reads take under 125 ms |

The history is twice the largest age of the last 5 to 10 s, at most 3 s, counted from the holder's begin. The timeout grows by as much.
`SnapshotFile` is unchanged, and still refuses to hide a commit that precedes its holder. So a wrong length costs a refusal, and cannot give a wrong snapshot.

A temporary patch delayed the reads at a timestamp on one of three shards by 1 s. Five sums ran in sequence beside transfers, in alternating runs on one cluster of an overloaded host. All sums were right.

| | Fixed history | Following the reads |
|---|---|---|
| Shard reads at a timestamp, at least 15 | 46, 45, 45 | 18, 18, 21 |
| Cuts | 4, 1, 1 | 0, 0, 0 |
| Seconds | 15.5, 15.2, 15.2 | 6.1, 6.1, 7.1 |

With the fixed history, each sum was refused three times, and validation then accepted some without a cut. Only the first of the four ways was reproduced.

**What remains:**

- The reads in progress at a sudden backlog's start repeat once on all shards.
- Three refusals in over a second still lead to validation and cuts. That now needs reads that are over 3 s late, an unreachable decision shard, or repeated moves or DDL.
  The shard keeps its commits for only 3 s, and at most 20,000. The proxy's limit stays, because it is what ends a statement whose decision shard is unreachable.
- The backlogged shard keeps up to 6 s of row versions instead of 0.5 s, which slows the updates of a hot row there. That cost is not measured, and could feed the backlog.

## An invalidated deep listing

A refresh keeps 16,384 rows, because a deeper one outlasted the pages' timeout on a slow shard.

| Option | Verdict |
|---|---|
| One bound for all invalidated shards | Every shard is invalidated at some time, and none would recover |
| A bound for each shard within the listing's rows | Every reader of those rows, and the refresh, would need the bounds |
| Read the shard's deep rows again in the background | 4,000 rows from a slow shard for each invalidation, and a second kind of refresh |
| **The rows that a refresh cuts off stay as a segment with its own versions** | Chosen. The rule that applies changes to a listing applies them to a segment, and tells which shards are stale in it |

A page in a segment queries the stale shards from its cursor, and is validated as any page beyond the cached rows. Inserts push a segment deeper until it is dropped,
so a shard's invalidation stops costing queries once no cursor is that deep. A listing keeps at most 16 segments, within its limit of rows. They survive a cutover.
A timeout names the stale shards, so that the proxy waits for those alone.

In the simulation with three shards, a deep page queries one shard after one invalidation, and two after another shard's, instead of all three. No real cluster has run a listing that deep with this change.

`SegmentPageTest` has 40 seeds of writes, moves and faults, in which about 1,400 pages come from segments. Each of these defects fails at least one of its tests:
no segments; a segment with the refresh's versions; no validation of concurrent writes; a row inserted before a segment's first; a cursor before it. The seeds do not find the last two, which have a test of their own.

The first version of the seeded test passed without any segment, because it counted refused pages as saved queries. It now counts the pages' queries on each shard.

**What remains:**

- A segment's stale shards never recover. If all shards are invalidated within a cursor's lifetime, as by frequent DELETEs, its pages query all shards as before.
- A page with over four stale shards shares the budget of 2,500 queries a second.
- A listing whose table has a global index uses no segment, because its deep pages use the index.
