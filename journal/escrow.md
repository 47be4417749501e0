# Escrow columns

All figures: 16 shards, one proxy, one agent and pgbench on five cores of a host with a load average of 70 to 130,
closed loop, runs of 4 s. Other work took about half of those cores, so only ratios within one row mean anything.

## Problem

A row's throughput is 1 / lock duration. In a checkout that decrements last, one PostgreSQL holds the lock for two hops
and a flush. Kiloshard holds it for about ten hops and two flushes, and reached 0.2 of PostgreSQL on one product
([hot rows](hot-rows.md)). No ordering of those steps reaches ten times PostgreSQL. The lock itself has to go.

## Designs

| Design | Verdict |
|---|---|
| **Reservations in the agent's memory, applied at commit** | Built. A reservation ends with its open transaction, which no crash, failover or move survives either. PostgreSQL only ever has committed or prepared values, so recovery, backups, moves and snapshots needed no change |
| Each transaction applies its reservation in its own backend | Built, as the path for a part that has a backend or must prepare. It removes the client's time from the lock, but not the flushes |
| **One transaction for many decisions, with one UPDATE per row** | Built, for a decision shard on which the transaction has nothing but reservations |
| A delta row per transaction, folded later | Not built. Every read of the table would need a rewrite to stay exact |
| A prepared intent row, folded before the fence is removed | Not built. It would let a second hot shard prepare without the row's lock. A statement on one shard could see the order without the decrement, so it suits only parts without other writes |
| Splitting the stock over several rows | Not built. `UPDATE 0` would be wrong while another row has stock |

`Ledger` follows O'Neil's escrow method: an increment is granted if its guard, the constraints and all earlier guards hold for
every subset and order of commits. The commit's UPDATE carries the combined guards of its increments in commit order, so
PostgreSQL refuses a violation even if the agent's values are stale. That made it safe to let triggers, whose writes the
planner does not know, bypass the reservations.

## Results on one product

PostgreSQL ran at 20 connections, escrow at 200, three alternating runs. The column without escrow is from other runs.

| Transaction | PostgreSQL | Without escrow | Escrow | Ratio to PostgreSQL |
|---|--:|--:|--:|--:|
| BEGIN, decrement, COMMIT | 705–989 | 288–372 | 9,097–12,790 | 10, 18, 12 |
| Decrement, order, item, with 1 ms in the client after each | 139–160 | 73 | 1,573–1,849 | 12, 12, 11 |
| Order, item, decrement, COMMIT | 573–1,232 | 130–151 | 1,718–1,923 | 1.6, 2.2, 3.0 |
| `hot-stock` with one product, ops/s (one run; 50 and 500 connections) | 4,115 | 968 | 4,559 | 1.1 |

The last two rows miss the target of ten. The row is no longer their limit: a checkout costs 1.1 ms of CPU time (680 µs in
PostgreSQL, 240 in the agent, 175 in the proxy), and checkouts spread over 100,000 products were slower, at 907 to 1,131 a second.
Ten times 800 a second needs nine free cores [calculated]. A decrement alone costs PostgreSQL 6 to 10 µs.

These figures precede the lock step below. With it, the second row gave 1,316 and 1,542 and the third 1,218 and 1,378,
under a higher load of the host. Its cost was not isolated.

## Each step by itself

| Change | Workload | Before | After |
|---|---|--:|--:|
| The escrow shard decides, in a group, instead of applying its reservation at PREPARE | Order, item, decrement | 167 | 1,160 |
| One decision row per group instead of a function call per member, together with a cheaper commit mark | PostgreSQL's µs per checkout | 766–876 | 647–682 |
| The contended shard decides, instead of the highest | Order, a hot and a cold product (PostgreSQL: 437–492) | 152–176 | 607–676 |
| The same | Order, two of eight hot products | 228 | 124 |

The first row compares two builds with different commit protocols. The last is one run each, and is the open case: only one
shard of a transaction can use a group. The intent row above would address it.

Escrow costs a cold row one more statement, which loads its values: 1,984 against 1,671 µs of PostgreSQL time per checkout.
Autocommit decrements were already batched, and gain nothing (21,594 before, 20,288 after).

## Wrong guesses

- **"The last shard can lock its rows in its own commit step."** That saved a round trip, but the other parts were prepared
  during the wait. In a queue longer than 3 s, recovery rolled back 4 of 978 carts, and the wait graph has no edge to a prepared
  part. Now `LOCK_RESERVATIONS` visits the shards in ascending order before any PREPARE.
- **"The decision shard must be the highest, or commits deadlock."** Only the locks need that order.
- **"Parts with a backend are what limits a checkout."** One order in 16 is on the product's shard and commits alone.
  Without those orders the rate rose by only 8 and 15%.

## Rejected on paper

- **Draining the reservations before a transaction reads its own write.** Two transactions that decrement and then read would
  deadlock, and do not in PostgreSQL. The reader applies its own reservation and keeps the row's lock instead. For the same reason a
  holder's ordinary write does not wait for the other holders, whose commits get `40001` if they no longer fit.
- **Reading in a savepoint that is rolled back.** It would block nobody, but two transactions could read the same new value.

## Checks

`LedgerTest` compares 400 seeded schedules with serial execution in random commit orders. `EscrowFaultTest` and the escrow
workload of `bench verify` check conservation through crashes, switchovers and moves. One run of the latter, with standbys, 17 faults
and 17 moves, had 3,508 acknowledged sales and no violation.
