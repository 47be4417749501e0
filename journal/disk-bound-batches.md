# Batches on a shard whose data exceeds memory

## Problem

100 million orders on 8 shard machines (4 cores each) take 3.1 GB a shard. With the data cached, the
cluster served 20,000 operations a second. With each PostgreSQL capped at 768 MB by a memory cgroup, it
served about 15,000 of those 20,000, and the queue grew to 9 s. Neither the CPU (0.8 cores for
PostgreSQL) nor the disk was busy: 7,095 reads a second at 171 µs each is **1.2 reads in flight**.

A backend waits for each page that it misses. A batch of 64 statements therefore reads its pages one
after another, and the agent added a backend only after 5, 10, 15 ms of waiting. Everything behind a
cold statement waited for the disk too.

## Options

- **Size batches from their duration.** Not built. The duration also rises when the host's CPUs are
  saturated, and smaller batches then cost more CPU, which is positive feedback.
- **A setting for the batch size.** Not built. The right value changes as a cache warms or data grows.
- **Size batches from PostgreSQL's block read time.** Chosen. Every 2 s, `BatchSizer` divides the
  increase of `blk_read_time` by the statements received, and limits a batch to about 1 ms of reading,
  from 2 to 64 statements. A full batch is sent at once, and up to 12 run concurrently instead of 6.
  Below 16 µs of reading per statement nothing changes. It needs `track_io_timing`.

## Measurement

`track_io_timing = off` disables the mechanism, so both variants ran alternately on the same processes.

The first comparison, on the 8-machine cluster, was inconclusive. In run order, on and off in turn, it
gave 12.7, 14.8, 12.3, 20.3, 17.9, 22.5 and 25.8 thousand operations a second: cold JVMs and caches
doubled the rate during the experiment and hid any difference, and "on" was if anything slower. After it,
with sizing on, the cluster sustained the 20,000 a second.

The second had no network: four separate 6-core VMs, each with one shard, 5 million orders,
`shared_buffers = 128MB`, a 384 MB cgroup, and the main job in a closed loop on 64 connections. Each run
had 5 s of warm-up and 7 s of measurement. Two VMs began with "on", two with "off".

| VM | Off: ops/s | On: ops/s | Off: `get_order` p99, ms | On: p99, ms |
|---|---|---|---|---|
| 1 | 2,484, 1,797, 1,904 | 5,274, 4,598, 3,651 | 89, 116, 118 | 33, 39, 47 |
| 2 | 2,342, 2,126, 2,509 | 5,947, 6,538, 8,691 | 82, 92, 86 | 32, 24, 19 |
| 3 | 1,705, 2,310, 2,181 | 4,470, 5,466, 5,521 | 115, 92, 88 | 36, 30, 30 |
| 4 | 2,006, 1,658, 1,437 | 4,776, 4,242, 4,647 | 135, 123, 146 | 38, 40, 38 |

The median rises from 2,066 to 5,025 operations a second. In an open loop at 2,500 a second, the p99 of
`get_order` was 1,812, 171, 794 and 1,660 ms without sizing, and 27, 8, 20 and 32 ms with it.

Batches now shrink only to 8 statements. Below that, a shard has [other queues](beyond-memory.md).

## Not measured

The cost on a cached shard: one small query per active shard every 2 s, and two clock reads per block
read. The read time of vacuum and of bucket moves counts too, so batches shrink while they wait for disk.
