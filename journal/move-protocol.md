# The move protocol

## Problem

A bucket of 39 million rows must change shards while it takes 2,000 writes a second from proxies
whose routing may be arbitrarily stale. Copying the rows and then switching the routing table loses
the stale proxies' writes; `MoveUnderLoadTest` keeps that naive form.

## Choices

The alternatives were compared by reasoning, not built.

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Path of the rows | The source's agent writes straight to the target's PostgreSQL | Through the target's agent: every byte would cross the event loop that serves clients |
| Fencing an old attempt | Each batch ends by updating the attempt's row on the target; ending the import deletes that row | Locking the row first would serialize the concurrent copy streams |
| Interruption | A temporary slot; the attempt restarts from an empty target | A durable slot resumes, but needs stored positions and cleanup of dead slots, and failover loses it anyway. A restart costs one bucket's copy, about 7 minutes at full size |
| Applying changes | One multi-statement query per batch, in commit order; each statement must affect one row | Prepared batches need a round trip whenever the statement changes: 500 changes/s at 2 ms |
| Selecting changes | In Java, from the shard key or the routing ID | A publication row filter needs the shard key in the replica identity |
| Bucket states | One immutable record with pure transitions | A row per bucket could not run in the simulation unchanged |

The number of committed batches is part of the release. A target that returns with an older disk has
fewer and does not activate, and the source keeps its rows until the target confirms.

## Failures found

- **An ownership change did not count as a commit that a disk must have.** A source restored from a
  copy older than its release served the bucket again, and a stale proxy lost an acknowledged write
  there. The independent check found it; the simulation has no disks that go back in time.
  `OldDiskAfterMoveTest` covers it.
- The simulation's only failure (seed 242) was its own: a hold timer survived the simulated crash of
  its process.

## A full-size bucket

`benchmarks/move-bucket`, one run, on a 32-core host that other work held at a load average of about
100. Rows have three indexes.

| Phase | Time | Rows/s | WAL | p99 of the median second | Slowest write |
|---|--:|--:|--:|--:|--:|
| Before | | | | 10.4 ms | 582 ms |
| Move | 432 s | 90,192 | 19.3 GB on the target | 13.6 ms | 889 ms |
| Deletion | 113 s | 344,518 | 8.4 GB on the source | 15.8 ms | 117 ms |

The agents' peak memory was 442 and 366 MiB, against 407 and 352 MiB for a bucket of one million rows.
Loading the same rows through four COPY streams ran at 97,588 rows/s, so the move was close to what
the target could insert on that host. [Pacing bucket moves](move-throttle.md) continues from there.
