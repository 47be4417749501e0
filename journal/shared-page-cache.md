# One page cache for many agents

## Problem

With one agent per shard, a cached merchant page was one message to every agent. The global index bounded that, but statements
per operation still rose from 1.64 at 8 shards to 2.38 at 64. `docs/scale.md` has the set-up and the final figures. Every
VM figure here is one run.

## Options

Messages per operation of the main job at 64 shards. Without merchant pages it needs 0.95. Pages are 0.064 of the operations, and
order writes 0.27.

| Design | Messages | Verdict |
|---|--:|---|
| A cache in every agent | 5.0, calculated | The slowest agent limits the cluster |
| Global index | 2.38, measured | Kept, for listings that do not fit in memory |
| Index entries that hold the row, and are marked before each write | 1.8, calculated | Not built. An UPDATE becomes a transaction with three durable writes, and the busiest merchant's bucket gets more of them. Worse at 8 shards |
| The index's agent caches rows, which the proxy invalidates | 1.6, calculated | Unsound: a proxy that dies after the commit leaves a stale row |
| One agent caches a listing for all shards, and the others invalidate it | 1.6 to 1.7, calculated | Built, for writes that return no row |
| **The same, and the others send the written row** | 1.23, measured | The default from 8 agents on |

The threshold of 8 is a calculation: there a cache in every agent needs 1.46 messages. The two were not timed against each other.
A listing's agent follows from a seeded hash, so merchant 1 no longer shares a shard with buyer 1 by construction.

## Protocol

The caching agent, the subscriber, keeps one poll pending at every other agent, the publisher. It registers a watch on a
partition before each query. A reply carries the changes and a lease of 1 s for each shard, and the next poll acknowledges it.

| Hazard | Rule |
|---|---|
| A page misses an acknowledged write | A write is acknowledged after its change is, or after the earlier leases have expired. A page needs each shard's lease to be valid at some time after its arrival |
| Recovery commits a prepared transaction, and the proxy then asks | Every report of a transaction's end waits for the same delivery |
| A restarted or promoted agent knows no subscriber | The shard stores that it has granted a lease. Each later epoch waits 1.1 s before it serves |
| The new owner of a bucket accepts a write | The source suspends its leases before the commit point, within the hold's timeout |
| A schema change alters the partition hashes | Later replies wait until every subscriber has invalidated the shard |
| An old disk claims a bucket that has moved | The proxy's routing decides, unless that owner has released the bucket. A review found this |

## The checker's finding

The first `bin/verify` run failed in its first round. A point read returned a counter at 119, and a later page had 118. The
write was not acknowledged yet, so P2 held, but the checker requires linearizable counters. With a local cache that window is
one step of the event loop; here it was a network round trip.

`ReplyFence` now delays every reply until the commits in progress on its buckets are published and delivered. The price is
latency: a read waits for unrelated writes of its bucket, and for a slow subscriber. That price was not measured alone.

| `bin/verify` with `shared_page_cache_min_agents=1` | Commit | Operations | Faults | Bucket moves | Result |
|---|---|--:|--:|--:|---|
| No standbys | `97aebb2` | 2,310,640 | 115 | 157 | No violation |
| One standby each | `53105d3` | 1,598,670 | 70 | 121 | No wrong answer. The run failed, because the injector could not copy a disk after a switchover |
| First rounds of three runs | `545fbcd` | 377,280 | 34 | | No violation |

## The busiest listing

| Finding | Change | Shard queries per operation |
|---|---|---|
| A listing began with 60 rows, so the fourth page queried every shard | It begins with 4 rows per shard | 0.199 to 0.123, in the second 15 s after a load |
| Each of the reads during one round trip repeated the merge: half of the agent's samples | One refresh at a time | Not measured alone |
| With 9,600 connections, about 1,900 inserts arrive between a client's two pages. Its cursor was then beyond the limit of 1,024 rows, and one agent sent 34,000 queries a second. 64 shards on 3-core VMs reached 235,297 ops/s | Up to 1,024 rows per shard, inserted in place. Overlapping writes invalidate only if their last sort keys may be equal | 0.406 to 0.001, with the next row |
| A refresh of all shards was sized for that depth, exceeded the byte limit, and was repeated by every waiting read. Heaps filled, one agent exited, and 32 shards fell to 25,262 ops/s | A refresh is sized by the known rows, and a read never starts a second one | 165,978 ops/s on 32 shards |

The wrong guess was the same as in `merchant-pages.md`, that cursors stay near the start. A cursor's depth is proportional to the
number of connections, so no run on one host showed it.

## What remains

**Growth at peak.** During the 64 cutovers of a growth to 72 shards, throughput fell from 270,000 to between 13,000 and 84,000 ops/s
for 20 s. No profile covers that time, so these causes are read from the code and the counters.

1. Every page waits while any source has suspended its leases. Holds had a median of 640 ms, and overlapped.
2. Each cutover makes every listing query the source and the target again.
3. Each change of a listing's group copies all its rows, and pages around a cutover disagree about the group. The errors came
   mostly from a few shards, probably those whose agents cache the deepest listings. All writes of those listings wait for them.

A cutover changes no row, so the remedy is to keep the rows: store each row's bucket, and hand the watches to the target. That is
not built. A growth from 32 to 36 shards had 7,294 errors at 120,000 ops/s, before a rejected refresh stopped failing all pages.

Commit c39ef39 starts at most one move a second, so that cutovers do not overlap. It is reverted, because one host could not show a gain.
With 16 agents on 32 cores at 55,000 ops/s, a growth from 32 to 36 shards kept its throughput and had no error either way: the
`merchant_page` p99 was 291 ms without it and 451 ms with it, in one run each. It has not run on many machines.

**Schema changes.** Any DDL empties the cache, and refilling it costs a query per listing and shard. With the checker's DDL every
3 s during a growth, 64 shards served 96,083 of 200,000 ops/s (`53105d3`). The global index has no such state.
