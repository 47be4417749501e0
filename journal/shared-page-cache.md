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
| The new owner of a bucket accepts a write | The source's lease names the move before its commit point, and pages then need the target's lease too. See [growth](#growth) |
| A schema change alters the partition hashes | Leases carry the schema version, and later replies wait until every subscriber has it |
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

## Growth

At first a source suspended its leases for each cutover. During the 64 cutovers of a growth to 72 shards, throughput fell from 270,000 to between 13,000 and 84,000 ops/s
for 20 s. No profile covers that time, so these causes are read from the code and the counters.

1. Every page waits while any source has suspended its leases. Holds had a median of 640 ms, and overlapped.
2. Each cutover makes every listing query the source and the target again.
3. Each change of a listing's group copies all its rows, and pages around a cutover disagree about the group. The errors came
   mostly from a few shards, probably those whose agents cache the deepest listings. All writes of those listings wait for them.

A growth from 32 to 36 shards had 7,294 errors at 120,000 ops/s, before a rejected refresh stopped failing all pages.

Commit c39ef39 starts at most one move a second, so that cutovers do not overlap. It was reverted at first, because one host could not show a gain.
With 16 agents on 32 cores at 55,000 ops/s, a growth from 32 to 36 shards kept its throughput and had no error either way: the
`merchant_page` p99 was 291 ms without it and 451 ms with it, in one run each.

### Keeping the rows

| Option | Verdict |
|---|---|
| Store each row's bucket, and relabel the rows at a cutover | Rejected at first, for one more column in every query and write; [built later](move-throttle.md#chained-assignments) |
| Keep a listing's assignments forever, and query all owners of each | Not built: after a growth from 1 to 64 shards, every invalidation would cost 64 queries |
| **Record writes by bucket, and change an assignment only when it must be queried** | Built first. Stale buckets are expanded until they fill whole old and new assignments |

Pages no longer wait for a cutover. Each rule was removed in turn, and 1,500 runs of the move simulation counted the failures.

| Rule | Failed runs without it |
|---|--:|
| A new connection watches every cached partition | 1,365 |
| An activation keeps the rows only if the source's lease is valid | 50 |
| And only if that lease has claimed the buckets | 3 |
| Rows of an overdue batch only invalidate (later narrowed to buckets with a new owner) | 5 |
| An activation invalidates the partitions whose watches may not have arrived | 2 |
| An exported bucket needs the target's lease | 1 |
| That lease must list the same attempt | 0 |
| The target replies only after its activation is delivered | 0 |

The last two got example tests. A review found three more gaps by reading: a cascade can delete imported rows that no shard owns yet,
rows from an old disk stayed cached for proxies with the right routing, and a late watch could hide a second subscriber.

### The busiest listing again

That was expected to end the collapse. On 64 VMs (`54ac4a3`), the median agent then sent 155 shard queries a second during a growth.
But the agents of the two busiest listings sent 9,564 and 3,640, and p99 rose to 2 s while 13 cutovers fell within five seconds.

| Change | Reason |
|---|---|
| The proxy reads a page that is outside the cache | Each such page cost the one agent that all writes wait for 64 queries |
| An overdue batch keeps its rows unless their bucket has a new owner | Otherwise one stall made all shards stale, which discards a deep listing |
| One move starts per second (c39ef39 again) | A source's copy budget does not see the other agents' work |
| [Less recompilation](move-throttle.md#recompilation) | Compilers took up to half of the agents' CPU time on one host |

These four were not measured apart. With them, 32 VMs kept their throughput through 14 cutovers without an error (`777e8b0`).

## Schema changes

Both runs then failed at the same moment, about 70 s after `bench verify` had started. The logs showed moves that failed because
"the schema changed", although `--skip-schema-changes` was set: the checker drops and creates its own tables for each round of 60 s.
Any DDL emptied the cache, as did VACUUM and ANALYZE. The second run made 516,000 shard queries, and one refill is 360,000.
An earlier run with DDL every 3 s had served 96,083 of 200,000 ops/s (`53105d3`), which should have been a warning.

Listings are no longer keyed by the catalog version. A statement about tables or indexes invalidates the tables that it names or
changes, and any other DDL still invalidates all. Three `CREATE TABLE` at 25,000 ops/s on one host with 64 shards, one run each:

| | Shard queries a second before | In the 7 s after each | `transfer` p99, ms |
|---|--:|---|--:|
| `777e8b0` | 2,479 | 18,140; 18,187; 19,320 | 674 |
| With the change | 2,254 | 2,393; 1,999; 1,781 | 232 |

A review found two faults in the first version. A new type of a sort key met the old rows, and a transaction that had rolled back
its DDL could write with an old plan unnoticed. The change has not run on many machines.
