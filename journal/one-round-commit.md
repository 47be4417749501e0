# One flush before the acknowledgement

Figures are closed-loop pgbench runs of 2 to 8 s on 8 shards, PostgreSQL 15 and five cores, which the clients shared. Other work kept the
host's load average between 30 and 130, and the same code varied up to twofold between runs, so only neighbouring figures are comparable.

## Problem

A transfer waited for three durable steps in turn: PREPARE, the decision, and COMMIT PREPARED. The target was one flush before the
acknowledgement, and three times the rate of `635fd07`. The first is met on a host with spare CPU. The second is not: see [commit-cpu.md](commit-cpu.md).

## Roofline

Calculated, for the commit of n parts. An exchange is one write to a backend and its reply. It costs the backend a wake-up, a receive and a send,
and the agent a send and a receive.

| | `635fd07` | Decision shard, early acknowledgement | One round |
|---|--:|--:|--:|
| Round trips and flushes before the acknowledgement | 3 | 2 | 1 |
| Messages, exchanges and flushes in all | 2n − 1 | 2n − 1 | 2n |
| Flushes under a prepared part's locks | 3 | 3 | 2 |
| Flushes under the decision shard's locks | 2 | 2, or [1](commit-hot-rows.md) | |

## Measurements

Median latency of one client's transfers, in ms. The new protocols ran on one cluster, with a temporary switch.

| Protocol | First series | Second series |
|---|---|---|
| Three steps, before this change (first series) or `635fd07` (second) | 4.3, 4.9 | 3.9, 4.1 |
| Three steps, new code | 5.9, 5.6 | 6.4, 4.9 |
| Decision shard, early acknowledgement | 5.0, 3.6 | 3.7, 4.4 |
| One round | 2.7, 3.1 | 3.1, 3.4 |

With 64 clients the CPUs are full, and the early acknowledgement gained nothing (2,041 against 2,033 a second, then 2,082 against 2,557).

| | Decision shard | One round |
|---|---|---|
| PostgreSQL µs per transfer, 64 clients | 1,312, 1,156 | 1,614, 1,662 |
| The same, once COMMIT PREPARED was grouped | 902, 918 | 944, 1,043 |
| `flash_sale`, 50 clients, per second | 977, 803 | 751, 596 |
| `bench verify` with standbys and this protocol forced | 500,629 operations, 26 faults, no violation | 619,322 operations, 30 faults, no violation |
| Acknowledged transfers in that run, and those that got 40001 | 3,636 and 1 | 5,029 and 4 |

Each wins somewhere, so `CommitPlan` chooses for each transaction from hints in the shards' replies. One round is the default. A contended
shard, a host above 50% utilization or more than 8 shards select a decision shard. On a saturated host a client therefore waits for two flushes.

One round also costs availability (calculated). If a shard without a standby is lost during PREPARE, the client gets 08007 and the other
parts keep their locks until it returns. With a decision shard, that happens only if the lost shard is the deciding one.

## Design

Both protocols follow one rule. The name lists the decision shards: one, or all. The transaction has committed if one of them has a decision row, or if
all of them are prepared. The names of `635fd07` are the case of one.

- **The timestamp** is the highest of the clocks that the parts read at PREPARE. Any shard can compute it from the answers to an inquiry, and after a restart it is unknown, which cuts already handled.
- **A part that has not yet reported its PREPARE answers "undecided",** and readers pass its fence. Nothing can be visible then, so no inquiry waits for a disk.
- **A lost reply never causes a rollback.** The proxy resolves all parts. "No record" proves a rollback only if another part is still prepared
  afterwards, because the records of a finished transaction are collected.
- **The decision row precedes COMMIT PREPARED** in an asynchronous transaction, which already existed for the commit mark. Restore points and witnesses therefore work as before.

## What the early acknowledgement broke

| Gap | Found by | Fix |
|---|---|---|
| Catalogs have no fence | Reading | DDL, and COPY too, wait for COMMIT PREPARED |
| Nothing limits prepared parts, which hold neither a backend nor a client | Reading | PREPARE waits for one of `max_prepared_transactions` slots |
| A part keeps its foreign key locks, on which the client's next `NOWAIT` could fail | Reading | Such statements wait for all fences in their buckets |
| A PREPARE that one cut had delayed took a timestamp above a second cut, and was acknowledged while that cut excluded it | The simulation, seed 81 | It waits for its turn, as a decision does |
| A statement's cut missed an acknowledged part if the transaction had written that table on only one shard | `bench verify`: 5 stale reads in 213,839 operations | A cut waits for every decided part on its tables |

The last was on main for a while. The simulation had one table, so it could not find it; with a second table it failed at seed 25. The gap is in
both protocols, but the run that forced a decision shard did not hit it. The one-round run in the table above is from after the fix.

## Simulation

`TransactionPart` and `PartTable` hold a shard's side of both protocols and do no I/O. One simulation runs them with the production coordinator,
resolver, collector, fences and cuts. Connections break, late requests overtake, PostgreSQL refuses steps, and processes pause and crash. It reports a partial
commit when each of four rules is broken: ending the open part before answering, keeping rows while a partner is silent, the decision row of a one-round
part, and not treating a lost reply as a refusal. Grouped and asynchronous commits are below its interface, and run only in tests on PostgreSQL.
