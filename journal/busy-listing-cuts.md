# Pages of busy listings took cuts, and halved `checkout`

## Problem

`checkout` on 64 shards fell from 29,400 ops/s at 593509b0 to 14,400 at 32eb72d9, and the shards' CPU time per operation rose from 311 to 578 µs.
About 700 commits lay between them, and timings on a shared host varied by more than that.

**The first guess was wrong.** The flush of each shard's commit record was new, and its 32 threads waited for a CPU for 6 s of each second. With [one log](commit-log.md) instead, the rate stayed at 13,500.

Counts found the cause. `pg_stat_statements` and the metrics, for 12 s of the closed loop on 32 shards:

| | 593509b0 | 32eb72d9 with the log |
|---|--:|--:|
| Orders | 9,839 | 8,698 |
| `PREPARE TRANSACTION` | 10,378 | 9,206 |
| Footprint locks | 0 | 9,208 |
| `pg_export_snapshot()` | 0 | 3,938 |
| `SET TRANSACTION SNAPSHOT`, with a page query | 0 | 4,575 |

So 4% of the merchant pages took a cut. Each cost two transactions on a backend of every shard, and held all commits on `orders`, including those that had locked a busy product.

The cause was the [check of the commit order](bugs/later-commit-seen-alone.md), which rejects a page that shows a commit that began after the page. A page waits for the two-phase commits that are pending on its listing, for tens of
milliseconds under load. The listing of a busy merchant gets newer commits during every such wait, so all three attempts failed. The standard mix has no such waits, because its inserts commit locally.

## Options

| Option | Verdict |
|---|---|
| A retry that does not wait for newer pending writes | Rejected. It keeps the order of acknowledged commits, but could show a commit without one whose lock it took |
| Wait until no pending write is older than the newest applied one | Rejected. That becomes improbable as the rate rises, and several agents would need the same instant |
| Hold only that merchant's commits | Rejected. They hold other rows' locks, and would be held nearly all the time |
| Share one cut between pages | Rejected. Each page would still query every shard |
| **Keep later commits out of the page** | Chosen |

Only the last was built. It has three parts, which were not measured apart:

- **`FrozenPage`** copies the page's rows at its arrival. The copy gets a shard's writes only while an awaited write is pending there, so each shard is read at one instant after the arrival, as in a scatter. A later commit that still reaches it is reported as before, unless its row lies outside the page.
- **`PageStart`.** A page of several event loops needs one start for all. By durations alone, that is uncertain by a round trip, in which a busy merchant always has a commit. The request now carries the bounds of the cluster clock. An agent waits only for the writes that may precede them. Without a clock it waits for all, and the proxy compares durations.
- **The timeout of a pending write** is five times their mean duration, between 50 and 500 ms. It was 50 ms, which ordinary commits exceed under load, and each timeout made the listing stale for all pages.

The simulation of the shared cache found a stale page in the first version: a subscriber ends a pending write before it applies the changes of the same batch. The copy now follows a write until the end of that task.

## Result

64 shards on 16 cores of an otherwise idle 32-core host, 1 million orders, 1,024 connections, three alternating runs of 10 s. The first row is from an earlier series.

| Commit | ops/s | Shard µs | `merchant_page` p99, ms | `place_order` p99, s |
|---|---|---|---|---|
| 593509b0 | 17,864; 24,018; 22,300 | 370, 335, 357 | 217, 121, 171 | 2.4, 2.2, 2.5 |
| d66bc5e1, before | 14,513; 12,755; 13,191 | 522, 569, 585 | 637, 668, 575 | 4.4, 8.1, 8.2 |
| 2ef71ba8, after | 19,050; 20,100; 20,985 | 366, 390, 355 | 150, 143, 156 | 1.9, 1.3, 3.6 |

On 32 shards, the cuts of one run fell from 286 to 9. The remaining tenth against 593509b0 was not separated: the footprint locks, the commit log's flush, and the waits for timestamps are new.

## Limits

A page is not copied if its listing is stale, as after a write whose rows are unknown, or if it uses a global index. Such pages of a busy listing can still take a cut.
