# Global unique keys

## Problem

A unique constraint without the shard key was refused, and a lookup by order number asked every shard. The first
implementation gave each key a **claim**: a row in a table that is sharded by the key's digest, and that names the row's
shard key. Claim and row committed in one cross-shard transaction, so PostgreSQL supplied the waiting. But 17% of the
benchmark's operations insert an order and 1.6% were cross-shard, so this multiplied cross-shard commits by eleven
(calculated). Neither write could share a commit, and a query to compute the digest came first.

The roofline is two batched inserts: about 82 µs of PostgreSQL CPU by the costs in the design, against at least 883 µs for a
prepared and an unprepared transaction (calculated).

## Options

| Option | Outcome |
|---|---|
| Claim and row in one cross-shard transaction | Built. It remains the general path |
| Row first in an open transaction, then the claim in autocommit, then COMMIT | Not built. No row can arrive late, but the row's commit is never shared |
| Claim first, then the row, both in autocommit; whoever finds a claim validates it | Built, and chosen for one-row INSERTs that begin their transaction |

## The late row

Lazy validation alone is wrong. A commits its claim and pauses. B finds the claim, finds no row, takes the claim over and
inserts. Then A's row arrives on another shard. B must be able to fence A. Only the last of these was built:

| Fence | Drawback |
|---|---|
| A deadline in the claim | Uniqueness would depend on clocks, and B would wait for it |
| A counter for each bucket that B raises | Every DELETE would have to raise it, and hold that row until its commit |
| A also inserts a receipt row, with which B's conflicts | A third write for each order, and one that can never be deleted |
| A revocation in the shard's bookkeeping | It stays behind when the bucket moves |
| A revocation in a sharded table, in the bucket of A's row | Chosen |

A's claim holds a token. The RETURNING list of its INSERT calls `kiloshard.check_claim`, which takes a shared advisory lock and
then looks for a revocation under a new snapshot. B inserts the revocation, takes that lock exclusively, and looks for the row again.
So either B sees A's row, or A sees the revocation and runs the general path. Details that the first sketch missed:

- **Every visitor settles the token**, also one with the same shard key. Otherwise it could insert and delete its own row, and
  with it the claim, while A is still on its way. That gives the invariant that a claim with a token has no row but A's,
  which is why a DELETE needs no revocation.
- **A REPEATABLE READ snapshot can have the claim and lack the row.** Such a transaction looks for the row outside its snapshot,
  and gets 40001 if there is one that it has not changed itself.
- **One advisory lock for each token could fill the lock table** in a bulk load. Tokens share 1,024 lock keys.
- **Refilling the claims drops A's.** A refill raises the catalog version, and A's INSERT must then be planned again.
- **Revocations must end.** A token is accepted for an hour and a revocation is kept for a day. Exactness therefore assumes that a
  shard's clock does not step back 23 hours while a proxy is paused for a day between two messages.
- A backup's restore point keeps the order of single-shard commits ([backups](backups.md)), so it has no row without its claim.
  `BackupTest` restores a point that was taken during such inserts and moves.

An INSERT that can wait at a later index [locks its token first](bugs/later-insert-wins.md).

## Measurements

`benchmarks/compare --variant long-tail --experiments mix@64,place_order@64`, 8 shards, 200,000 orders, closed loop, three
alternating rounds of 8 s. Everything ran on 4 cores of a host at a load of 60 to 130, so the figures are rough. Both builds are
"Lock only the shards with matching rows, and join a page where it lies", one with claim-first disabled. Both have the one-round commit.

| | Cross-shard transaction | Claim first |
|---|---|---|
| `place_order`, ops/s | 1,172; 1,287; 1,050 | 3,331; 3,316; 3,706 |
| `place_order`, CPU µs, all roles | 2,698; 2,380; 2,788 | 704; 744; 708 |
| Of that, PostgreSQL | 1,797; 1,632; 1,782 | 438; 446; 443 |
| Whole mix, ops/s | 3,151; 2,397; 2,706 | 4,177; 3,290; 3,606 |
| Whole mix, CPU µs | 955; 1,155; 1,199 | 735; 684; 698 |

Claim first is three times as fast for inserts and a third faster on the mix. It is far from the roofline here, probably because 64 connections on 8
shards give batches of a few rows; that was not profiled. The left column includes the digest query, which was later removed for keys that the proxy can decode;
that step was not timed by itself.

`bench verify` with kills, stops, pauses, partitions, restarts and moves checked 258,499 operations of all workloads under 32 faults, and found no
violation. `GlobalUniqueKeyTest` delays a row behind a lock, and lets other writers take, reassign and delete its claim.

## Lists of keys

`IN` and `= ANY` read the claims, and then run the statement with the array of their shard keys. Unlike one key, a list can show part of a transaction: one that
commits in between, changes a listed row, and inserts another listed key under a shard key that the array lacks.

| Option | Verdict |
|---|---|
| Validate the two reads as steps of one statement | Not built. Every transaction that inserts into one of the rows' buckets would be a conflict |
| Read the claims again, and compare their versions | Not enough. A claim that was created and deleted meanwhile is absent both times |
| **The same, and the shard of an absent claim reports such commits** | Chosen. Claim-first INSERTs do not count, since their transactions write no row |

The versions need no second read if each claim gave a row. After a conflict a query scatters, and a write is undone and repeated. A list with more keys than there are shards
scatters at once, because it would reach most shards twice (calculated).

## Claim first in a transaction

A checkout had three participants: its order's shard, its product's and its claim's. Now a transaction's first write can commit its claim outside the transaction. The lock on the token lasts until
the transaction ends, so a rival waits as in PostgreSQL.

| Difficulty | Solution |
|---|---|
| The claim's INSERT can wait for a lock of its own transaction, outside the wait graph | Only a transaction without any part does it |
| A revoked token fails the shard's transaction | That transaction has no other work, so the proxy replaces it |
| A rival would wait for any open transaction among the 1,024 lock keys | The token itself is locked too. Only a revocation of more than four on one shard uses the shared keys |
| A waiting rival holds the claim. An ORM that then assigns all columns would deadlock with it | The transaction remembers its key until a statement touches that claim, and skips the lock. |
| A rollback leaves the claim | The proxy deletes it in the background |

`marketplace` on 64 shards, one closed loop each on a shared host whose steal time fell from 5 to 8% to under 2%:

| Connections | ops/s before | After | Shard CPU before, µs | After |
|--:|--:|--:|--:|--:|
| 256 | 12,381 | 14,238 | 727 | 620 |
| 1,024 | 11,425 | 12,604 | 732 | 659 |

## A refill under a waiting INSERT

The design assumed that the agent's check of the catalog version stops an INSERT whose claim a REINDEX or TRUNCATE has deleted. But that check comes
before the INSERT waits for the table's lock. The [independent check](independent-check.md) found a permanent duplicate, and then 12 of 440 rows without a claim beside REINDEX INDEX and 48 of
213 beside TRUNCATE. `check_claim` runs after that wait, and now compares the version too: 0 of 509, and 0 of 247.
