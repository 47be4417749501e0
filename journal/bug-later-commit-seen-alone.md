# A statement sees a later commit and misses an earlier one (K3)

**Found by** the manual, and confirmed by a model tester. Case: `concurrency/known_k3_later_commit_seen_alone`.

**Symptom.** One client writes shard A and then shard B. A READ COMMITTED query of both shows only the second write: 30 of 6,012 reads in the case.

**Cause.** Shards take their snapshots at different times, and `CommitHistory.measureQuietNanos` reports only commits that span shards or steps.

**Fix.** None yet. Reporting every commit on the statement's tables is exact, but under steady writes it sends nearly every merchant page to a cut of all shards. The design below
is reasoned only. Nothing was built, because its effect on the main job could not be measured.

**Test.** `InterleavingTest.readSeesNoLaterCommitWithoutTheEarlierOne`, expected to fail.

## Design

A result is right if there is one instant at which every shard's *relevant* rows were as it read them. Then it has a commit only with all that were acknowledged before
that one began. Steps 2 and 3 are two cheap proofs of such an instant, and only a statement that fails both needs step 4.

**1. Count only relevant commits.** A commit is relevant if it can change the rows that the call selects.

| Call | Relevant commits | Source |
|---|---|---|
| Shard keys or IDs, such as `id IN (…)` | Those in its buckets, on its tables | `CommitTimes`, which already has the local commits. Add the recent key hashes if buckets are too coarse |
| One listing, such as `merchant_id = $1`, cached or not | Those that change the listing, or invalidate its table | The commit observer knows each write's partitions. It needs the last time for each hash of a partition, in a fixed array for each table, and the commits in progress |
| Any other | All on its tables | `CommitTimes` |

A write whose partitions are unknown counts for all listings. The reply gets a second duration beside `quietNanos`; a reply without it is accepted, for rolling restarts.

**2. Accept at once if no shard reports a relevant commit since the statement's start.** The instant is then the start. Allowing one report would be wrong: A is read, A commits, B commits
and is read, and only B reports. But if B alone reports, its snapshot can be the instant, so step 3 can skip B.

**3. Otherwise check again.** Once all replies are in, ask the shards whether a relevant commit has begun since their call was admitted. The reply carries the agent's
clock at admission, and the check returns it, so no clocks are compared. It is one message for each agent and runs no query. If none has, the instant is the arrival of the last reply. If some have,
read only those shards again and repeat, at most twice. A commit that overlaps its shard's read counts as later, so that shard is read again. A write or lock cannot be read again singly, and goes to step 4.

**4. Take a cut that holds all relevant commits.** Today a statement's cut lets commits on one shard pass, so `holdsAllCommits` must be set, with a filter for the listing or buckets, so that one merchant's page delays only that merchant's orders.

**Caches.** A listing in one agent's cache has several shards, and the agent sees all their commits in order, so it needs only to answer as one shard does in steps 2 and 3, from the time at which it last changed the listing.
The shared cache applies each change before its write is acknowledged, so its listing already has the earlier commit whenever it has the later one. Only a page that also queries shards, for an invalidated
part, a lagging global index or rows beyond the cache, needs the steps. There the caching agent can do step 3 from its own log of changes, without a message.

**Expected cost.** For a listing with λ commits a second and a read of *d* seconds, step 3 runs for about λ*d* of the reads, and a shard is read again about as often: 2% at 10 a second and 2 ms.
From about 500 a second, most reads would reach step 4. The busiest merchants are therefore the risk, unless the shared cache serves them. Reports on a table with steady writes would always take a cut, and should start with one.

**To measure first.** Count, without rejecting, how many reads of `marketplace` would reach steps 3 and 4, with and without the shared cache. Then compare the throughput and the p99 of pages and orders.
