# Isolation of cached pages

## Problem

A cached page bypasses the shards, and so their locks and fences. Three faults followed on `635fd07`.

| Fault | How it was shown |
|---|---|
| A page lacks a write that an earlier read returned | One client increments a row, another reads the row and then its page, and the committing backend is paused with SIGSTOP between its commit and its reply. 915 of 50,420 pages were older than the read before them. The local cache had no fence at all, and the shared cache's fence gave up after 250 ms |
| A page ignores an exclusive lock | It returned the old rows beside an uncommitted TRUNCATE, where PostgreSQL waits |
| A page shows a part of a cross-shard transaction | The history checker, and by construction: each part was published at its own commit |

After the change the first script found 0 of 32,108 pages stale, through 1,558 pauses.

## Pending writes

All three are one problem: a write exists that the cache cannot have yet. The commit observer therefore publishes a *pending
write*, which names a partition, a table or everything. A page waits up to 50 ms for those present on its arrival. It then queries
their buckets for its own partition, so the shard's locks, fences and inquiry decide, and no timeout affects the answer.

| Source | From | Until |
|---|---|---|
| A part of a two-phase commit | Before the reply to PREPARE, or before the decision's COMMIT | The part ends |
| A commit that has delayed another statement's reply for 100 ms | Then | It ends |
| An exclusive table lock | Before the reply to the DDL or LOCK | The transaction ends |
| A prepared transaction inherited at a restart | Before the shard serves | It ends |

| Option | Verdict |
|---|---|
| Invalidate at PREPARE, and let the refill wait at the fence | Wrong. A refill that an inquiry lets pass would be stored as current while the transaction can still commit |
| Query the pending shard at once instead of waiting | Correct, but a busy merchant always has a checkout pending, so each page would cost queries |
| Remove the reply fence's timeout | Deadlocks: COMMIT can wait in a deferred constraint for the client whose reply it delays |
| At that timeout, invalidate the commit's buckets | Correct, but one stalled disk would empty the cache for all listings, not only for those read during the stall |
| Send pending writes as events | Needs a replay after a late watch and a reconnection. Each batch carries the subscriber's complete list instead, which is short |
| Derive locked tables from the statement | Misses CASCADE, and DDL with an unknown scope would make every page query every shard. The agent reads `pg_locks` |

## Atomicity

Waiting is not enough, because a transaction can commit between two agents' replies or two refills. Each reply carries the time
since a write of its partition by a transaction that wrote that table on several shards ended. The proxy accepts the page only
if every such age exceeds its own elapsed time. That transaction was then decided before the page began, so every other part was
pending or applied. Like the leases, this assumes clock rates within 10%. A rejected page is tried three times, and then runs as a
plain scatter. A checkout writes `orders` on one shard, so it never causes a rejection.

Sequence numbers for each shard would reject less, but would have to travel through leases, moves and restarts. With ages, each
of those is one rule: a lapsed lease, an activated bucket or a new epoch resets the age.

Replies of agents and of single shards are no longer mixed, since they are validated differently. While a shard is unavailable, the proxy
probes only that shard and then asks the agents again.

A refill can be shared by several sessions, so the deadlock detector cannot attribute its lock wait. An agent declines a page after 2 s.

## Checks

`PageIsolationTest` runs the production classes under random delays, moves, evictions and broken connections. Each rule was removed in turn.

| Removed | First failing seed |
|---|--:|
| The wait for pending writes; the query of overdue ones; the age; the mark of an overdue commit; the local reply fence | 1, each |
| The wait for a mark's delivery | 3 |
| The marks that a late watch receives | 162 |
| The second wait after a new listing's first refresh; the age after a lapsed lease; the lease check at a page's end | None in 1,500, so each has an example test |

Reading the code found two more gaps. A reply waited only for the deliveries of its own bucket, although it could reveal a transaction
that had written another. And a listing could apply one row of a transaction whose other row only invalidated.
