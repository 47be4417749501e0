# Data of ten times the memory

## Problem

[Batches shrank](disk-bound-batches.md) when a shard waited for its disk, but had never been compared with one PostgreSQL. `benchmarks/beyond-memory` does that.
The first run had 30 million orders, 772 MB, two shards and 6 cores. The disk was shared with other programs, so rates varied by 20%, and reads per operation by 4%.

| 19850d32 | ops/s | Reads per operation | In flight | p50 / p99 of a row in memory, ms |
|---|--:|--:|--:|---|
| One PostgreSQL, 64 connections | 13,400 | 5.08 | 36 | 0.2 / 1.2 |
| Kiloshard, 64 | 10,300 | 5.85 | 13 | 2.6 / 18 |
| Kiloshard, 256 | 10,200 | 6.09 | 17 | 30 / 81 |
| Kiloshard at 5,000 a second | | 6.18 | 4 | 0.9 / 25 |

One PostgreSQL with 256 connections exceeded the memory limit, and Linux killed a backend.

## Roofline

`fio --rw=randread --bs=8k --direct=1 --ioengine=libaio` gave 24,000 reads a second at depth 1, 69,000 at 4, 119,000 at 16, and no more beyond. Random writes reached 81,000.
At 5 reads and 0.7 page writes an operation, that allows about 19,000 operations a second to either system. A read also costs about 35 µs of CPU time, mostly in the kernel.
So the rate follows the reads per operation, once the disk is busy.

| Reads of one class alone | One PostgreSQL | Kiloshard |
|---|--:|--:|
| `get_order` | 1.7 | 1.8 |
| `buyer_page` | 8.7 | 10.0 |
| `place_order` | 1.0 | 1.1 |
| `update_status` | 2.4 | 2.4 |
| `merchant_page` | 4.6 | **15.2** |

## Changes

| Change | Gain by itself |
|---|---|
| **No read-ahead in the page cache.** A miss read three pages, and each shard three standard deviations more than its share: 96 to 128 rows for a page of 20, each on its own heap page. It now reads 21, with a margin that leaves about one shard to ask again | `merchant_page` from 15.2 reads to 6.8, and from 4,900 to 11,500 a second. The mix from 5.85 to 5.26. By calculation, a miss of the shared cache on 64 shards reads 128 rows instead of 768 |
| **A queue for repeated reads, and no delay for the others.** A batch that was not full waited 5 ms for each running one, and a cached read waited in the same queue as all others | A row in memory from 30 to 0.6 ms at the median with 256 connections, and its p99 from 25 to 2.3 ms at 5,000 a second. The read-ahead explains about half of the rise from 10,200 to 13,300 operations a second |
| **Spare backends.** A host with one shard had 12 reads in flight at most | `buyer_page` on one shard: 69,000 reads a second with 12 backends, 85,000 with 16, and 88,000 with 32, where the shared disk was full. 32 is for disks with more latency, which were not measured. In 772 MB, their memory costs 5% more reads |
| **Read time counts only if the devices confirm it.** On virtual machines with 60% steal, batches of a cached shard had shrunk to 2 to 4 statements | Tested only with synthetic samples |

The first prediction kept the last 4,096 reads. At 10,000 a second that is 0.4 s, so 13% of the probe's lookups counted as cold. The count now follows `shared_buffers`.

## Not chosen

- **Classifying statements instead of executions.** One text serves busy and idle keys, so only the arguments tell.
- **Prefetching a write's pages with a read.** It would double the statements, and an INSERT's index pages have no query that finds them in general. Writes are spread like reads instead, so they share a commit only behind a queue.
- **A higher limit for all batches.** Commits and the transactions' reserved backends rely on the present sum. Spare backends serve only reads, which end within 50 ms, and only while 40% of the pool is free.
- **Another `shared_buffers`.** With 8%, 25% and 65% of the memory, two data sets had 4.99, 5.3 and 4.90, and 4.66, 5.03 and 4.85 reads per operation. A quarter holds the most pages twice.
  The 6% would apply to one PostgreSQL too. A small value costs a copy for most accesses of cached data, and a large one leaves no room for a standby or a sort.
- **`wal_compression = lz4` by default.** It lowered the WAL from 3.6 to 2.4 KB an operation, at a CPU cost below the noise. A build without LZ4 would not start, so it is in `deploy/cluster.yaml` only.
- **Less readahead.** The device had 8 MB, but the mean read was 9 KB.

## 100 million orders

2,575 MB, 2 million merchants, 4 shards and 16 cores of another host, whose disk gave `fio` 12,200 reads a second at depth 1, and 81,000 at 16 and 64. Commit 711b6195 only shrinks batches, and ed6f4445 has all changes.
Half of the runs ended because the script gave the generator only 4 s to connect. What remained is one run of 9 s each:

| ops/s; reads per operation; p50 / p99 of a row in memory, ms | 64 connections | 256 | 8,000 a second |
|---|---|---|---|
| 711b6195 | 7,280 and 5,090; 6.6 and 5.9; 3.3 / 49 | 8,870; 6.4; 22 / 139 | 7,480; 6.6; 22 / 213 |
| ed6f4445 | 8,700; 5.4; 0.7 / 8 | 7,310; 5.6; 1.1 / 16 | 8,030; 5.4; 0.8 / 17 |
| One PostgreSQL | 10,410; 4.4; 0.2 / 0.6 | 7,890; 5.3; 0.2 / 1.0 | 7,930; 5.0; 0.3 / 1.3 |

The disk's speed varied between runs, so only the reads and the cached latency are clear gains. Three more alternating runs of 12 s followed, with 64 connections:

| | ops/s | Reads per operation | p99 of a row in memory, ms |
|---|---|---|---|
| One PostgreSQL | 9,604; 9,280; 12,006 | 4.42; 4.45; 5.10 | 0.7; 0.9; 0.6 |
| ed6f4445 | 6,767; 8,471; 9,022 | 5.41; 5.08; 5.36 | 8.1; 7.6; 5.1 |

**The medians' ratio is 0.88, so the target of one PostgreSQL's rate is missed.** The memory of the additional backends was the wrong guess: the group's cached pages were 2,350 MB against 2,400.
Merchant pages are the next suspect, since a miss descends four indexes and reads 32 rows for 20. Their share of the excess was not measured at this size, and neither was a global index.
Reading fewer pages than one PostgreSQL needs another layout, such as an index that covers the buyer's page. That would help both systems, and was not measured.

## Adding a shard

From 2 to 3 shards with 30 million orders in 772 MB, at 4,000 operations a second, on the shared disk and 6 cores. The 10 million rows took 1,079 s, and 988 s at ed6f4445. No request failed, and the second run's audit was exact.
The classes' p99 rose from 10 to 46 ms to 125 to 147, and the slowest request took 4.2 s. What that request waited for is not known.

The first 2 million rows took about 45 s. Then the target's indexes exceeded its memory: each row cost 0.9 page reads, 1.0 page writes and 44 µs, 93% of it in index inserts. The rate was 1,000 to 25,000 rows a second, as the throttle allowed.
The guess that the checksum scans would matter most was wrong; they and the cutovers took at most a tenth of the time. Building an empty target's secondary indexes after its copy should remove most of the cost. It is not built.
