# A slow refresh of a busy listing never caught up (part of K21 and K23)

**Found by** the [full-size run](../where-the-time-goes.md). For tens of seconds, the caching agents declined hundreds of first pages a second after their timeout.
Those pages took cuts, which delayed all writes, and a growth gave errors.

**Cause**, read from the code. A refresh stores the rows from its start, and needs the changes since then. A listing kept at most 2,048, which the busiest merchant makes in 0.4 s.
After a slower refresh all shards were stale, and the next refresh took longer still. While its pages only waited, the listing was also evicted as unread after as many writes.

**Fix.** During a shared refresh, a listing keeps up to 4 MB of changes and does not count as unread. Changes that it has applied move to a second queue, so a page does not scan them again.

**Test.** `SharedPageServiceTest.slowRefreshOfABusyListingNeedsNoSecondOne`, a simulation. Without the fix it queries a shard that had no invalidation. No test shows this on real processes.

**At full size**, on a third cluster, with a switch for the fix. With 14,400 connections, 25 s each, in this order:

| Fix | On | Off | On | Off | On |
|---|--:|--:|--:|--:|--:|
| Thousand ops/s | 348 | 400 | 405 | 484 | 521 |
| Refreshes of a deep listing with all shards stale | 0 | 8 | 0 | 5 | 0 |

`shard add` with DDL at 145,000 ops/s then took 58 s and gave **no error**, against 96 s and 606 errors. The median generator's p99 reached 0.6 s in its worst second; the slowest request of any generator took 9.7 s.

**This does not isolate the gain.** The rate rose with time whatever the switch, and the collapse did not return while the fix was off. These VMs were also faster: the worst database host lost 23% of its CPU time, against 57%.
So the growth ran at 28% of this cluster's ceiling, not 43%, and the known issue stays.

**Cost.** Up to 4 MB for each listing with a refresh in progress, within the cache's budget.
