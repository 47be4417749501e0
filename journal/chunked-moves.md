# Moves in chunks

## Problem

A move copied and compared all rows under one snapshot each, and read its slot only between the two. At full size that is 1.2 to 22 hours. The source could not prune
old row versions, so updates of one row fell from 1,750 to 630 a second in the first minute. The slot retained 120 to 170 GB of WAL in two hours, against a limit of 8 GB.

## What a chunk is

A catch-up already brings the target to exactly one snapshot of the source ([exact moves](exact-moves.md)). Chunks add one question: which changes concern rows that have been copied?
The alternatives were compared by reasoning, not built.

| Option | Verdict |
|---|---|
| Ranges of the primary key | No table without a key. An index scan reads all 625 million rows of a source in key order to find the moving sixteenth, which is random I/O for a UUID |
| Pages, with upserts for changes and for copied rows | COPY has no ON CONFLICT, an update omits unchanged TOAST values, and a table without a key has no conflict target |
| Pages, skipping the rows whose `xmin` is newer than the slot | A frozen row keeps its old 32-bit `xmin`, which can look new after a wraparound |
| **Pages, and changed rows of the partly copied table are deleted and copied again, from the copied pages only** | Chosen |

A row version never leaves its page, so only a row in the stream can enter or leave the copied pages. The stream need not say where it went: the source's query has the page condition.
That is the existing path for tables without a key, so it needs no key, no TOAST value and no rule for each kind of table. All deletions precede all copies, so swapped unique keys do not conflict.
A rewrite changes the file node and ends the attempt, as before.

The pages that a table gains during its copy count as copied. Otherwise a throttled copy would never reach the end of a growing table.

## Checksums

Source and target have different pages, so no chunk of one corresponds to a chunk of the other.

| Option | Verdict |
|---|---|
| Compare each chunk when it is written | Checks the transport, but no applied change and no later damage |
| Ignore the rows that change during the comparison | They are known only after they have been summed |
| Pause the table's changes during the target's scan | They accumulate without bound |
| **Keep a running sum on each side, and correct it at each catch-up** | Chosen. The sum is additive, and a second connection keeps the old snapshot until the changed rows are known |

The result is each side's exact checksum at the last snapshot, so it also checks the changes that were applied meanwhile. A reference table's foreign key action changes the target outside the stream
and spoils the sums. The existing second comparison under one snapshot remains for that case.

## Keeping catch-ups short

| Hazard | Rule |
|---|---|
| Without an index, each catch-up scans the table, and a chunk of 2 s between two scans makes the copy quadratic | A chunk lasts at least twice as long as the preceding reads of changed rows |
| A bulk update overflows the value lists, so the catch-up scans a 170 GB table. The changes during that scan overflow them again | The copy keeps up to 32 conditions with index lookups. The checksums cannot, because a row in two conditions would count twice; their long chunk soon ends the table |
| One value list for each key column. PostgreSQL 15 used only the first as an index condition | Keys are compared as tuples. For 500 changed rows of 2 million with a skewed first column, the lists read 984,936 rows in 317 ms, and the tuples 500 in 4 ms |
| 256 pages of rows with large TOAST values are gigabytes | A range starts with 31 pages, and is sized by the time of the previous one |
| The throttle slept for a whole batch under the snapshot | What is left at a chunk's deadline delays the next chunk |

## Result

`benchmarks/move-busy-row --rows 3000000 --seconds 30`, three alternating runs on an otherwise idle 32-core host with both shards. The table has three indexes.

| | Before (7ceb5488) | Chunks (d41cb189) |
|---|---|---|
| Updates of the busy row a second, just before the move | 836, 713, 703 | 678, 491, 664 |
| The same after 30 s of a throttled move | 736, 600, 762 | 976, 748, 977 |
| Rows a second without the throttle, checksums and cutover included | 140,875; 180,821; 210,415 | 216,051; 200,064; 205,084 |

The first row is no usable baseline: it follows the load by 3 s, and the JVMs are probably still compiling. The old code also accumulates only about a quarter of the dead versions of the first observation, at this
rate and duration. The row rates overlap, so chunks cost nothing measurable.

The target of 300,000 rows a second is missed. An attempt has at most six streams, then compares checksums on one backend of each shard. More streams were not tried: the agent leaves only 20 of a shard's
100 connections to moves, recovery and operators, so they first need a budget of connections. The phases were not timed apart.

## The module

Moves and the import each decoded `pgoutput`. The module `replication` now has the one decoder, with typed events, and the catch-up, page scans and checksums. The guess was that this removes 300 lines.
It added 196, mostly headers and the event types: the two decoders had already shared their tuple parser. `ShardJoiner` keeps its own copy of reference rows. It runs on a proxy's event loop,
inside the distributed transaction that adds the member, and has no connection on which COPY could run.
