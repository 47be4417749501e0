# Isolation across shards

## Problem

On `635fd07` the decision shard released its locks before the other parts were visible, and a scatter read each shard at another time.

| Check | `635fd07` | Now |
|---|---|---|
| 1,000 increments on one shard, under an advisory lock, FOR UPDATE or UPDATE on another | 821, 689 and 606 | 1,000 each |
| `sum(balance)` beside transfers | Wrong in 28% of reads | 0 wrong of 941 |
| REPEATABLE READ on a second shard | Refused | One snapshot |
| A deadlock through LOCK TABLE and a batched read, or through a session advisory lock | Never detected | `40P01` |
| The isolation workloads of `bench verify`, 20 s | 2,972 violations | 0 |

[docs/isolation.md](../docs/isolation.md) describes the result. This entry says why it differs from the first proposal, which had
sequence numbers for each shard, dependency vectors in replies, and one coordinator that blocked all commits for each cut.

## Locks: fences

| Option | Verdict |
|---|---|
| Hold the decision shard's locks until all parts are visible | Needs the decision shard to PREPARE too, and still no instant at which all parts appear. The lock duration grows by a flush |
| Fences on every part, as proposed | The decision shard's own commit is the first to be visible, so nobody can have seen another part before it. Its fence only delays readers |
| **Fences on prepared parts only, by table, bucket and key hash** | Chosen. No message or flush is added to a commit |

Without the inquiry, a dead proxy would block every scatter of the table until recovery, 3 s later. An inquiry that answers
"not yet" must also raise the decision shard's clock, or a cut that passed the fence can still get the transaction on the other shard.

## Reads: validation by age

The proposal compared vectors of sequence numbers. Those must survive restarts, failovers, moves and the page cache's leases, and
grow with the shard count. A reply now carries one number: the time since the shard last committed a transaction that the statement
could see in part. If every such time exceeds the statement's own duration, those transactions were decided before it began, and the
fences made all their parts visible. A restart or an activated bucket resets the time, and needs no other rule.

The price is an assumption that monotonic clocks agree in rate within 3%, which the read leases made already, and more rejections: a
transaction that committed everywhere in the middle of the statement is rejected too. A transaction counts only if it wrote a table of the
statement on another shard, so checkouts never reject a page of `orders`.

## A rejected read: cuts against retained snapshots

At 6,700 transfers a second, almost every wide read of `accounts` is rejected, so the fallback decides whether it completes.

**Retained snapshots** block no commit. Each shard exports a snapshot at a fixed interval and keeps it for a second, and a reader
takes the newest set that splits no transaction. `benchmarks/retained-snapshots` simulates that with 1 ms between a transfer's two
commits and 0.5 ms of timer jitter, 40 trials each. It was not built.

| Shards | Transfers/s | Interval 50 ms | 10 ms | 2 ms |
|--:|--:|---|---|---|
| 4 | 500 | Found in 100%, median age 0 ms | 100%, 0 ms | 100%, 0 ms |
| 4 | 3,000 | 68%, 300 ms | 100%, 120 ms | 100%, 17 ms |
| 64 | 800 | 100%, 50 ms | 100%, 0 ms | 100%, 2 ms |
| 64 | 6,700 | 2%, 500 ms | 80%, 340 ms | 100%, 4 ms |
| 64 | 70,000 (a checkout for each order) | 0% | 0% | 0% |

This is the domino effect of uncoordinated checkpoints: going back on one shard splits other transactions. It works only while a shard
exports several times between its own commits. Each retained snapshot also holds a backend, so 2 ms for the 4 ms of the median case
is affordable, but a second of them is 500 backends for each shard. Above all, an older snapshot lacks acknowledged writes, against P2.
A reader would have to wait for a consistent set that is newer than its start, and at the user's rate with checkouts there is none.

**Cuts** force such a set, and so must delay some commits. The proposal blocked all of them for two round trips to the slowest of 64
agents. Logical clocks shorten that:

| Design | A commit waits for | Slow shard |
|---|---|---|
| Block, collect, snapshot (proposed) | Two round trips to the slowest shard, for every commit | Delays all commits, or makes every cut time out |
| **Reserve, then snapshot at a timestamp** | A statement's cut: only cross-shard commits with a later timestamp, and only for the shard's own earlier commits | Delays the reader |
| The same for REPEATABLE READ | One round trip, since single-shard commits must be ordered too | Is left out after 1 s; its rows then get `40001` |

There is no coordinator to fail, and no rule of one cut at a time. On 17 machines, with 5 ms between proxies and shards and 3,000 transfers
a second, 228 of 228 sums completed and were right, with a median of 62 ms and a p99 of 114 ms. No transfer failed.

An application that makes REPEATABLE READ its default would pause all commits for each transaction. Transactions that start together
therefore share a cut, and one whose first statement has stayed on one shard 64 times gets only that shard's snapshot. The cost is one
`40001`, which that level must handle anyway.

## Checks

`IsolationSimulationTest` drives the production fences, cuts and commit coordinator over a simulated network. In 1,000 seeds it checked
14,386 reads of the current state, 22,837 of a statement's cut, 22,645 with held commits and 24,710 of a transaction's cut, with no
violation. It fails without the fences, the validation, either kind of hold, or the inquiry's clock.

`bench verify` ran for 20 s with bucket moves on builds with one mechanism removed each.

| Removed | Operations | Violations |
|---|--:|--:|
| None | 11,950 | 0 |
| The wait at fences | 29,899 | 163 |
| Validation | 35,822 | 103 |
| A cut's wait for earlier commits | 37,741 | 23 |
| A cut's hold of later commits | 16,752 | 1 |
| The page cache's pending marks | 18,915 | 57 |

## Wrong guesses

- **That any transaction can import the cut's snapshot.** One that has written cannot, so an UPDATE on several shards, or a read after a
  write, takes its own snapshot while the cut holds commits. A query has it at Bind, and a write is probed in `pg_stat_activity`.
- **That LOCK TABLE can precede the import.** An ACCESS EXCLUSIVE lock assigns a transaction ID, after which PostgreSQL refuses it.
  Importing first would miss the commits that the lock waited for, so that one order is refused.
- **That a decision's COMMIT cannot block.** A deferred constraint can wait for a lock while other shards wait for the decision. Those
  checks now run before it.
