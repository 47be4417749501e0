# Hot rows and the backend pool

Unless a section says otherwise, each figure is one closed-loop trial of 8 to 12 s on 64 shards and 16 cores of a busy host.

## A limit for each bucket, since replaced

With 6% transfers between Zipf-distributed accounts and 1,024 connections, the hottest account is asked for about
as many updates as its lock allows. Hundreds of transactions then wait for it. Each took a backend, so they
filled that shard's pool, and transactions that held locks elsewhere queued behind them. Two full pools
deadlocked, although the clients lock in key order.

| Design | ops/s | 40P01 | 53300 |
|---|--:|--:|--:|
| One queue for all backends | 21,571 | 21 | 396 |
| Both rules below, with a turn that ends after 250 ms | 40,319 | 0 | 131 |
| The same, but a turn lasts up to 3 s while the queue advances | 45,976 | 0 | 0 |

- **A transaction that uses other shards gets a backend first,** and may exceed the limit for new ones.
- **Twelve transactions run their first write on one bucket at a time.** The others wait in the agent, where they
  hold no lock and no backend. The agent does not know rows, so a turn must expire, or one long lock would block
  the whole bucket.

The two rules were not measured apart. The wrong guess was that twelve waiters are served in order. PostgreSQL
lets them race for each new row version, so some lost their turn, more were admitted, and the pool filled again.

A queue that is 3 s long rejects newcomers, as [overload](overload.md). In this closed loop that refused 254
operations in 14 s, or 0.04%, and cut the transfers' p99 from 5.0 to 3.1 s.

## A queue for each row

The limit per bucket above was replaced, for two reasons. It rejected waiters, which one PostgreSQL does not. It also missed
the common case, because a checkout reaches the stock's shard as a transaction that already uses another. In `hot-stock` on
8 shards it gave 1,958 errors at 500 connections and 5,642 at 2,000, in 6 s.

The planner now names the row of an UPDATE, DELETE, upsert or `FOR UPDATE` by its unique key, or else by its condition. `RowQueues`
lets one statement per row into PostgreSQL. That head waits there for the holder, so the lock passes without a round trip.

| Choice | Alternative, not built | Why |
|---|---|---|
| The queue tracks statements, not lock holders | A lock table in the agent | The agent cannot see every lock and release: other statements, zero matched rows, savepoints |
| Only a transaction without a backend on the shard queues | All | It may hold the row itself, and would wait behind its own waiter |
| A waiter is probed once, [by a locking query](bugs/warm-up-executes-writes.md) with `lock_timeout` 1 ms and a rollback, when the head has run for 50 ms | Assume that it is blocked | PostgreSQL does not wait for a row that fails the other conditions. Assuming so gives false waits and false deadlocks |
| A waiter copies the head's edges in the wait graph | An edge to the head | The head would become a victim without ending the cycle, and so would each next head |
| Autocommit waiters return to the batches when no transaction waits | Each runs alone | One conflict would leave a busy counter at one commit per statement |
| Transactions queue before the bucket gate | After it | A cutover would have to drain the whole queue |

The following are single runs on five cores of a host with a load average of 70 to 130, so they are rough.

With the queue alone, 438 errors remained at 2,000 connections on 8 shards. A checkout that waits for the stock keeps a backend on its
order's shard, and the full pool rejected the next transactions. Writers now wait for a backend as long as some transaction ends.

| `hot-stock`, 16 shards | Kiloshard ops/s | PostgreSQL | Errors | p99 of `get_order`, ms | Of `update_status` |
|---|--:|--:|--:|--:|--:|
| 50 connections | 2,643 | 7,961 | 0 | 22 (PostgreSQL 9) | 55 (28) |
| 500 | 2,685 | 5,110 | 0 | 55 (26) | 187 (91) |
| 2,000 | 2,968 | 3,570 | 0 | 57 (205) | 6,816 (5,112) |
| 500, one product | 968 | | 0 | 7 | 23 |
| 2,000, one product | 1,514 | | 0 | 12 | 14,877 |

With 200 waiters on one row, transactions on other rows had a p99 of 21 and 17 ms, against 20 ms before them. The report
that led to this work had 4.6 s with 100 waiters; it was not reproduced on the old design.

| One product, 50 connections, two runs | Kiloshard | PostgreSQL |
|---|--:|--:|
| BEGIN, decrement, COMMIT | 288, 372 | 465, 501 |
| Decrement, then the order on another shard | 135, 137 | 420, 378 |
| The same on four products, 500 connections | 282, 282 | 425, 358 |
| The order, then the decrement | 151, 130 | 663, 737 |

What remains:

- **The lock's duration.** From the UPDATE's reply to the release there are about ten hops and two flushes, against PostgreSQL's two and one.
  The queue keeps the rate flat as connections are added, but cannot raise it. [Escrow](escrow.md) does.
- **Backends on other shards.** A shard has about 52 for transactions, so 2,000 waiting checkouts fill 16 shards, and other transactions wait
  behind them. 64 shards have room for them [calculated].
- **Waiters that still take a backend:** those above READ COMMITTED, after a savepoint, or with a join.

## A burst of transactions

2,000 connections that only transfer made the agents open thousands of backends at once. Starting them took the
CPU time that the open ones needed.

| Design | Transfers/s | Shard CPU per transfer | 53300 |
|---|--:|--:|--:|
| Open a backend for each waiter | 606 | 13.3 ms | 397 |
| On a busy host, one a second while transactions keep ending | 3,574 | 1.8 ms | 0 |

The pools still reached 3,631 backends within 8 s, because the rule lapses whenever a shard ends no transaction
for 100 ms or the host is under half busy. With 64 connections the rate is 6,254.

## Backends on the other shards

A transaction that waits for a row keeps its backends elsewhere, and only PREPARE could free them. The agent cannot know at a transaction's first statement which row it will need,
but it knows that statement. While one first statement has more than half of a quota's leases, `LeaseShares` therefore serves the other waiters first. It reserves nothing, so one kind of transaction can still use the whole pool.

900 connections insert a row and then update one hot row, on 8 shards and 6 CPUs. Eight more update random rows of that table in transactions. Three alternating runs:

| | c59aa665 | With shares |
|---|---|---|
| The other transactions' mean latency, ms | 1,114; 780; 811 | 12; 15; 14 |
| Their rate | 7; 10; 10 | 686; 525; 587 |
| The hot row's rate | 534; 737; 666 | 716; 581; 653 |

Transactions with the same first statement as the waiters still queue behind them, even if they would use another row. So do those that need one of the application's own connections.

The first version had no limit on overtaking. With 30 idle transactions of one statement and 60 busy connections of another, a 31st of the first kind timed out after 15 s, while 6,600 others had passed.
The oldest waiter is therefore served after 32 others. The table above was measured without that limit.

Round-robin among the statements was not built: it would limit the others to the hot row's rate.
