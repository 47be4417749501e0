# Stable page overload

## Problem

[Waiting for a lease](lease-lapses.md) and [cheaper fallbacks](cheap-page-fallbacks.md) did not end the [collapse of pages](pages-under-overload.md) beside a slow machine.
The work that pages put on a shard still grew when that shard got slower.

Temporary counters showed why. This is `benchmarks/page-overload --connections 200 --healthy-seconds 25`: `marketplace` on 8 agents, of which one is stopped for 45 ms of every 50,
and another for 300 of every 500. Each column is one run of 20 s on 10 CPUs of a host with a load average of about 150, so only the counts mean anything.

| | Both earlier changes | And those below |
|---|--:|--:|
| Pages that agents read without a later commit | 816 | 1,562 |
| Those with one, which are mostly read again | 556 | 81 |
| Overdue commits | 68 | 0 |
| Pages' waits for those that ended in a query | 1,142 | 0 |
| Their waits for a prepared part that did so, and that did not | 99 and 35 | 10 and 79 |
| Queries of the two slow shards for lags and refreshes | 759 | 257 |
| The same of the six others | 666 | 576 |
| Pages that timed out in their agent | 132 | 17 |

**68 commits caused the loop.** A commit that delays a reply for 100 ms becomes a pending write to all tables of its shard, because it may be waiting for the lock of that reply's client.
Every page in the cluster waited 50 ms for it, and then queried that shard. The mark also counts as a commit to every partition, so the pages in progress failed the check of the commit order.
Three such failures lead to a read of all shards. On a slow shard, ordinary commits take that long, even those of tables that no page reads.

## Changes

| Change | Why pages stay exact |
|---|---|
| An overdue transaction marks only the partitions that it has written | These are the marks of a prepared part. Replies wait for their delivery, as they did for the wider mark |
| A commit is overdue after three times the longest recent commit of a batch, up to 1 s, or 3 s for a batch. The peak halves every 2 s | No answer depends on this timeout |
| A page waits for a pending write for three times the longest recent one, up to 1 s | The same |
| An agent has at most its share of 512 queries for lags at each shard. A queued query of an answered page is dropped | A delay in this queue equals one in the network |
| An indexed page that times out is requested again, unless the entries' query alone took 1.5 s | It changes only the next path |
| A declined page omits its probe if that shard has answered the same probe of its proxy during the attempt | The probe's result is unused. It shows outages and locks, and a locked shard answers none |
| A fallback keeps its permit for 5 s instead of 0.5 s against the same statement. Expired permits admitted at least 1,024 fallbacks a second, however slow the shards were | It only waits |
| A shared page reads all shards after three attempts with a later commit. Before, one sufficed after two lapses | It changes only the next path |

The first three were not measured apart. **The limits of 512 do not bind on one host**, so only unit tests show the fourth and the seventh. The last came after the first series.

| Rejected | Reason |
|---|---|
| A timeout from the durations of all commits | A commit that waits for a reader's lock lasts as long as the timeout, which would then grow to its maximum. Batches wait for no lock |
| Five times the mean duration of pending writes, as before | The healthy shards set the mean |
| Marks for the partitions of an autocommit statement | Its rows are known before its commit, but the observer gets them only afterwards, and nothing would widen the marks when a schema is renamed |
| One long permit for all fallbacks | A locked table or a bad plan would stop the fallbacks of all other statements, including those of the lock's holder |
| Pacing fallbacks below the slowest shard's capacity | In a closed loop, all connections then end up waiting for a page |
| Renewing leases off the shard's loop | Not built. A stopped or starved machine delays that thread too |

## Measurement

`benchmarks/page-overload`, and beside it the same with `--variant standard --merchants 5`, each on 16 cores of an otherwise idle host. Three alternating runs, each on a new cluster. No answer was wrong.
The rates without a fault are those of the first 15 s, while the JVMs compile. The slow shards rejected 10 to 20% of the operations in both versions.

| | 511a5782 | With all changes |
|---|---|---|
| **`marketplace`** | | |
| Ops/s without a fault | 2,936; 3,499; 3,132 | 3,113; 2,900; 3,256 |
| With the faults | 1,720; 1,019; 1,961 | 2,248; 2,287; **1,500** |
| Pages' p50, ms | 181, 386, 72 | 7, 11, 24 |
| Pages' p99, s | 9.0, 18.7, 8.2 | 3.1, 3.6, **9.3** |
| `place_order` p99, s | 5.8, 6.9, 5.5 | **7.1, 7.3, 10.1** |
| Agents' shard queries for 1,000 operations; 104 to 113 without a fault | 226, 373, 219 | 115, 110, 114 |
| Fallbacks for 1,000 operations; 2.4 to 2.9 without a fault | 9.6, 12.0, 8.3 | 2.6, 3.2, 4.4 |
| **5 merchants** | | |
| Ops/s without a fault | 9,999; 11,218; 11,603 | 11,121; 11,224; 11,558 |
| With the faults | 14,301; 17,018; 14,412 | **11,272**; 15,462; **12,624** |
| Pages' p99, ms | 564, 527, 934 | 549, 261, 234 |

In `marketplace`, a page now costs the shards about the same with the faults as without. The orders that need a slow shard wait longer; presumably more connections queue there, since fewer wait for pages.
Five merchants do not collapse on 8 shards with either version.

Their lower rate was checked in a second series with `--healthy-seconds 20`, beside the standard mix, at commit f9b0ef15. The host's other tenants took 2 to 8% of its CPU time in four of the six runs.

| | 511a5782 | f9b0ef15 |
|---|---|---|
| **Standard mix** | | |
| Ops/s without a fault | 11,276; 15,243; 10,608 | 14,378; 13,497; 10,662 |
| With the faults | 11,328; 13,323; 6,839 | 16,492; 11,479; 11,880 |
| Pages' p99, ms | 1,280; 1,156; 3,076 | 590; 920; 1,495 |
| **5 merchants** | | |
| Ops/s without a fault | 9,492; 12,946; 10,060 | 11,860; 11,886; 9,465 |
| With the faults | 9,963; 10,719; 9,614 | 16,033; **9,405**; 13,213 |
| Pages' p99, ms | 945; 297; 2,314 | 280; **1,679**; 606 |

The two series disagree about five merchants, so neither a gain nor a loss is shown.
[At full size](full-size-with-timestamps.md#the-third-run), these changes ended the collapse of `marketplace`, and exposed a livelock of the cache's event loop.

## What remains

- A round of the index feed waits for its slowest entry shard, so one slow shard prolongs the lags of all. A busy merchant's page with a filter queries all lagging shards, with or without a fault.
- Every page waits for the slowest lease. The run with 1,500 ops/s had 204 attempts that timed out for one, against 12 and 23 in the others.
- An indexed page has no `FrozenPage`. About one in twenty shows a later commit, and three in a row lead to a read of all shards.
- A page that waits for a permit notices its cancellation only when it gets one.
