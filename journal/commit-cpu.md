# The CPU time of a cross-shard commit

Figures are closed-loop pgbench runs of 2 to 8 s on 8 shards, PostgreSQL 15 and five cores, which the clients shared. Other work kept the
host's load average between 30 and 130, and the same code varied up to twofold between runs, so only neighbouring figures are comparable.

## Problem and roofline

With 64 clients, transfers are limited by CPU time, and three quarters of it is PostgreSQL's. Three times the rate needs a third of the time.

| | Backend wake-ups | Flushes | PostgreSQL µs per transfer |
|---|--:|--:|--:|
| One PostgreSQL | 4 | 1, shared by all clients | 485 |
| One PostgreSQL that runs the two parts as local transactions, with no PREPARE or bookkeeping | 5 | 2, shared by all clients | 928 |
| Kiloshard, decision shard | 5 | 3, shared within a shard | 1,566 in another run |

The second row is a floor for any design that gives each part a PostgreSQL transaction, and agent and proxy add about 300 to 500 µs. Such a
design can gain at most 1.5 times (calculated). **The target of three times is missed, and the rate is that of `635fd07`:**

| Three alternating runs | `635fd07` | Now |
|---|---|---|
| Transfers per second | 3,078, 2,808, 3,462 | 2,736, 2,883, 3,397 |
| PostgreSQL µs | 957, 989, 875 | 900, 879, 842 |
| Agent and proxy µs | 287, 309, 258 | 353, 335, 281 |

An earlier series, with a colder JVM, had 1,919, 2,408 and 2,281 against 2,772, 2,267 and
2,290, and one PostgreSQL reached 10,190 to 12,328. Its single runs of the other shapes:

| Per second | `635fd07` | Now | One PostgreSQL |
|---|--:|--:|--:|
| `tpcb` | 1,394 | 1,053 | 7,246 |
| `checkout` | 1,163 | 986 | 6,333 |
| `checkout_one_shard` | 2,947 | 2,346 | 8,103 |

## Changes

Shares of the backends' samples in `perf`, with a decision shard. Flushes took 17 to 19%.

| State | PL/pgSQL and SECURITY DEFINER | Their INSERTs | `nextval` |
|---|--:|--:|--:|
| At the start | 12.9 | 5.8 | 2.1 |
| One row for decision and witness, without an index; one call for mark and decision | 14.6 | 3.3 | 2.6 |
| The mark as one inlined expression; a plain INSERT on a superuser's backend before COMMIT PREPARED | 6.9 | 4.2 | 2.2 |

- PL/pgSQL prepares each expression again in every transaction, and checks the search path after each change of user. That, and not the 33 `nextval`
  calls, was the cost of a mark. With both versions running at once, the third row saved 6 and 7% for one round. For a decision shard it gave −3 and +3%, probably because the superuser's backend is colder.
- Parts that nobody waits for queue behind the running COMMIT PREPARED, and share the next exchange and decision row. That took PostgreSQL from 975 and 973 µs to 902
  and 918 with a decision shard, and from 1,107 and 1,403 to 944 and 1,043 in one round. It gains less with more shards, since fewer parts meet.
- A plain `BEGIN` replaces `BEGIN ISOLATION LEVEL READ COMMITTED`, whose parameter change was 1.2% of the samples.
- The collector deletes by mark instead of listing IDs. Without an index the table must stay small, so a silent shard now keeps only the rows that name it.

The agent's and the proxy's profiles are flat.

## Not built

| Option | Expected gain (calculated) | Why not |
|---|---|---|
| Let clients' roles use the sequence and insert decisions through a guarded view | About 10% of PostgreSQL's time | No client role may write to the schema `kiloshard`, and a test holds that |
| At most one mark in 10 ms | Two thirds of the marks | A disk that loses its last milliseconds would go unnoticed |
| Delay COMMIT PREPARED by 10 ms, for larger groups | 9% in all | Every scatter and cached page would meet a fence |
| Store the other parts' statements in the decision, and commit those parts asynchronously | One flush instead of three | A restarted shard would need every other shard before it serves, and the replay must be deterministic |
| Lock rows in the agent, and commit many transactions in one PostgreSQL transaction | The only design below the floor | A second lock manager. Escrow columns do it for one kind of statement |
