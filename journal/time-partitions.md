# Global indexes and keys on partitioned tables

## Problem

A table of 40 billion orders is partitioned by month, and then refused both global indexes and global unique keys. Every write to it also had unknown effects, so it emptied its shard's page cache.
The roofline of dropping a partition is one schema change, whatever its rows.

## Entries

Only the last option was built.

| Option | Verdict |
|---|---|
| A tombstone for each dropped row, as TRUNCATE of a plain table writes | The lock lasts for a scan of a billion rows |
| A partition number in each entry, a filter in each page, and a background deletion | Pages at the old end would skip millions of entries for days, and the deletion writes their WAL again |
| Entries partitioned by that number | Every page merges all partitions |
| **Entries partitioned like the table** | PostgreSQL makes the primary key contain the partition key, so the entries have it. A page reads partitions in order, and a drop removes both in one transaction |

- A partition's TRUNCATE trigger names its entries. Matching by the text of the bounds was the first plan, but that text changes with an enum's labels and differs for a domain.
- The outbox can keep records of a dropped partition. Their tombstones fit nowhere, and the store that already handles domain violations now skips them. A default partition for them would have disabled ordered scans.
- A store can wait for the lock of a partition that is being truncated, and would then revive an entry. It compares the catalog version after it has its locks.
- A default partition can have outdated entries within a new partition's bounds. They are deleted first.
- A page first locked the entries and then the table, and a drop does the reverse, so under load a page got `40P01`. Its query now names the table first, with the same plan.
- A concurrent build can have read rows that are then removed, so such a change fails the build.
- A dump creates its indexes ON ONLY, and they are invalid until the partitions' indexes are attached. The catalog now lists them, but not as unique.

## Claims

All partitions share one claim table. A claim without a row is harmless, so a drop does nothing to it, but its space stays in use until a REINDEX.

| Option | Verdict |
|---|---|
| Claims partitioned like the table | Not built. Every claim statement would need the partition key, and RETURNING cannot read `xmax` through a partitioned table. It is the way to free the space |
| A detached table keeps sharing the claims | Wrong: a writer of either table would take over the other's claim |
| DETACH fills new claims | What it did for the main job's table, whose primary key becomes global once it loses its generated IDs. The top-level table is locked meanwhile |
| **DETACH fills them only up to 1 MB for each shard** | A larger table refuses new keys until a REINDEX. Detached tables are mostly read and dropped |

A key on a monthly table contains a timestamp, which the proxy cannot digest. Its INSERT is therefore a cross-shard transaction, and a lookup queries all shards.

## Declared effects

A write now declares only the top-level table, if no partition has a trigger or foreign key of its own. Reads of a partition also declare that table, and their cached pages belong to it. A write that names a partition keeps its unknown effects.
That uncovered that `FROM ONLY` must bypass the cache and the index.

## Measurements

`benchmarks/partitions workload --orders 400000 --connections 128 --shards 2`, one run each on a host at a load of 70 to 100. No answer was wrong. CPU times are µs per operation:

| Table | Shards | Agent | Proxy |
|---|--:|--:|--:|
| Plain | 49 | 56 | 57 |
| 24 partitions, 01462cb1 | 280 | 141 | 109 |
| 24 partitions, 0ad31baa | 181 | 76 | 76 |

The main job's lookups and updates name no `created_at`, so PostgreSQL probes all 24 partitions. That is the likely cause of the remaining difference, but it was not profiled. With 8 shards on an idle host, 01462cb1 took 1,315 to 1,443 µs in the shards;
the new build's runs there exceeded their time limit together with the other scenarios, and have no figure.

`benchmarks/partitions drop` on the same busy host, with a global index and a global unique key, one run each. The delay of concurrent writes was not measured.

| Rows in the partition | DROP, ms | TRUNCATE | DETACH |
|--:|--:|--:|--:|
| 25,000 | 287 | 221 | 374 |
| 400,000 | 403 | 593 | 366 |
