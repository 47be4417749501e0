# Backends for transactions on many shards

Figures are closed-loop pgbench runs of 2 to 8 s on 8 shards, PostgreSQL 15 and five cores, which the clients shared. Other work kept the
host's load average between 30 and 130, and the same code varied up to twofold between runs, so only neighbouring figures are comparable.

## Problem

A transaction keeps its backends while it waits for one on its next shard. A pool had 10 extra backends for all transactions that already used another shard,
which is enough for two shards. A checkout uses four. With 512 clients, the second parts took the extra backends, no transaction could finish, and statements timed out.

## Levels

The extra backends are now divided by how many shards a transaction already uses, and higher levels are served first. The transactions that hold the most
can then always finish, as in the structured buffer pools of packet networks. A cycle through a row lock, or among transactions on more than five shards, is still the deadlock detector's.

| Shape | One level: clients, per second, errors | Four levels: clients, per second, errors |
|---|---|---|
| `checkout` | 512, 72, 282 | 512, 294 and later 700, none |
| `checkout` | 2,000, 40, 1,751 | 1,500, 508, none |
| `tpcb` | 512, 682, none | 512, 657, none |
| `tpcb` | 2,000, 1, 2,291 | 1,500, 609, none |

Between the two columns, a wait in a queue that advances also lost its timeout. The changes were not timed apart. `635fd07` ran `checkout` with 512 clients at 739
a second without errors, next to the 700, so it did not collapse in that run. The cause was not examined; the first column's `checkout` runs followed the collapse of `tpcb` on the same cluster.

At these rates the p99 is 1.5 to 3.9 s. The mean is the client count divided by the rate, so only [cheaper commits](commit-cpu.md) can lower it.
