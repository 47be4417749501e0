# The flush and a contended row's lock

Figures are closed-loop pgbench runs of 2 to 8 s on 8 shards, PostgreSQL 15 and five cores, which the clients shared. Other work kept the
host's load average between 30 and 130, and the same code varied up to twofold between runs, so only neighbouring figures are comparable.

## Problem

A row passes one transaction per lock duration. After the client's COMMIT, a prepared part holds its locks for three flushes, a one-round part for two, and a
decision shard for two: the others' PREPARE and its own commit.

## The contended shard decides

A statement that has met others in its row's queue says so in its reply, and the proxy makes that shard the decision shard. `flash_sale` with 50 clients:

| Decision shard | Per second |
|---|---|
| None (one round) | 751, 596 |
| The first that was written | 876, 791 |
| The contended one | 977, 803 |

That script updates the stock first, so the last two choose the same shard, and their difference is noise.

## Its own flush follows the unlock

Such a transaction commits with `synchronous_commit = off`. A superuser's backend then commits one WAL record synchronously, which flushes and replicates all
commits that are waiting. Transactions per second, with 50 clients:

| Transaction | Synchronous | Asynchronous | One PostgreSQL |
|---|---|---|---|
| An UPDATE of one row | 232, 313 | 635, 490 | 553, 470 |
| An INSERT on another shard, then that UPDATE | 152, 162 | 168, 247 | 542, 685 |
| `flash_sale`, four rows | 375, 545 | 487, 563 | 920, 1,220 |

Holding every dependent reply would gain nothing, since the next holder would wait for the flush with the lock. Its `UPDATE 1` is therefore sent at once. That reply is
provisional anyway: the transaction's commit or PREPARE comes later in the same WAL, and a crash before it rolls the transaction back. Rows, errors, notices and
`UPDATE 0` could be acted on without a commit, so they wait if their tables, buckets and key overlap. If the runtime closes first, they become "unavailable" or "unknown".

- A contended statement that returns rows, such as `FOR UPDATE`, keeps the synchronous commit. Its successors' replies would be held, after one more exchange.
- The flush runs on its own backend and not in the client's exchange, where the client's `statement_timeout` could fail it after the commit.
- The hold is outside the page cache's observer. Inside it, a transaction could end before the observer had seen its writes.
- The cache holds replies beside a local commit too, so an asynchronous one publishes pending writes, as a decision does.

`AsynchronousCommitTest` stops the flush with an absent standby, and checks which replies pass.

## Knowing that a row is contended

A statement used to count as contended only if it met another in its row's queue. The queue does not know the lock's holder, so the first waiter was never noticed.
`RowStatistics` now counts the transactions that hold or await each row, and keeps the waits of the last 10 s. A row with recent waits asks to decide even without a waiter,
a prepared part with a waiter skips the queue for COMMIT PREPARED, and `status` lists the rows. The asynchronous commit still needs a predecessor and a successor, because it costs an exchange.

These figures use the method of [commit-costs.md](commit-costs.md). 32 clients insert an order, and then update one row on another shard:

| Variant | Result |
|---|--:|
| Kiloshard | 826 a second, 1.2 ms for each |
| The flush before the unlock | −23% ±2 |
| Without the hint, so that the row's part is prepared | −26% ±3 |
| Without any bookkeeping | +19% ±4 |
| One PostgreSQL, in one run | 2,832 a second, 0.35 ms |

With so many waiters the old rule gave the same hints, so **the lock's duration has not fallen**. `hot-stock` was limited by CPU time on 6 CPUs, and did not change without hints (+0.7% ±4.2).

Under the lock are ten messages, the other part's PREPARE with its flush, and two bookkeeping statements. PostgreSQL has two messages and a flush. The decision needs the other part's proposal and
commit counter, so neither statement can run earlier.

| Option | Verdict |
|---|---|
| Prepare the other parts while the statement waits for the row | Not built. It would remove four messages and the flush. But a prepared part cannot run another statement, and a client may return to it, as after `UPDATE 0`. Replaying that part releases its locks and repeats volatile functions |
| Let the next waiter update on the holder's backend | Not built. A rollback would fail its successors, and the row would no longer act as a mutex. Escrow does this for the columns that ask for it |
| The prepared part's agent reports to the deciding agent | Not built. It saves one of the ten messages |
| Publish the prepared part's pending writes to the shared page cache during its PREPARE (commit 1d1f04a2) | +5% ±3 with four agents on one host. It [saves no network round trip](marketplace.md#options), and pages would miss the cache for one more flush |
