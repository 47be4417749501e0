# Hot rows and the backend pool

Each figure is one closed-loop trial of 8 to 12 s on 64 shards and 16 cores of a busy host.

## Waiters for one row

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

## A burst of transactions

2,000 connections that only transfer made the agents open thousands of backends at once. Starting them took the
CPU time that the open ones needed.

| Design | Transfers/s | Shard CPU per transfer | 53300 |
|---|--:|--:|--:|
| Open a backend for each waiter | 606 | 13.3 ms | 397 |
| On a busy host, one a second while transactions keep ending | 3,574 | 1.8 ms | 0 |

The pools still reached 3,631 backends within 8 s, because the rule lapses whenever a shard ends no transaction
for 100 ms or the host is under half busy. With 64 connections the rate is 6,254.
