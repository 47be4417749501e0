# Deadlocks that one PostgreSQL does not have (K25)

**Found by** the manual and by model testers. Cases: `concurrency/known_k25_deadlocks_without_cycle_in_postgres`, `application/alter_column_type_deadlocks_with_claims`
and `clients/ordered_locks_deadlock`. The tests are in `InterleavingTest`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| DDL or LOCK TABLE deadlocks with a transaction that has used the table on one shard and needs another | It holds its lock on some shards while it waits on another | It is the preferred victim, and `DeadlockRetry` undoes and repeats it. TRUNCATE, DROP TABLE and CREATE INDEX now drain their tables, so that short transactions cause no cycle | `tableLockWaitsForAYoungerTransaction`, `autocommitSchemaChangeWaitsForAnOpenTransaction`, `schemaChangeFailsInARealDeadlock` |
| ALTER COLUMN TYPE deadlocks with inserts of a global key | They lock the table and its claim table in opposite orders | One drain covers both, and the retry does the rest | `typeChangeWaitsForTheWriterOfAClaim` |
| A transaction inserts its first key again, and deadlocks with a waiting rival | The rival has locked the early claim | The transaction finds its own row without that lock | `repeatedKeyDoesNotDeadlockWithItsRival` |
| Clients that repeat one LOCK TABLE, sorted upsert or sorted FOR UPDATE deadlock | Each can be first on another shard | LOCK begins on the home shard. The others lock by ascending shard ID; a query first takes all its snapshots | `orderedStatementLocksOneShardAtATime`, `upsertsOfTheSameGlobalKeysDoNotDeadlock` |

## Options that were not built

| Option | Drawback |
|---|---|
| DDL polls with a short `lock_timeout` | Overlapping long queries would starve it, and its locks are known only by running it |
| Draining the claim table and the table in turn | The first drain waits for transactions that the second holds |
| Row locks in the statement's exact order | A round trip for nearly every row, and a query cannot see its next row without locking it |
| Running a sorted query on one shard after another | Validation would reject the later snapshots after each wait |

## Costs

- The transaction in such a cycle waits for its detection, about a second, and for the statement to end on the other shards. A table rewrite or an index build is then done twice.
- The statement gets five attempts, and two if its transaction has earlier locks, through which the cycle may be real. A repeated statement drains its tables for up to 3.5 s, and holds new transactions for up to 4.25 s. Only a steady load of longer transactions, or one beside LOCK, which does not drain, can outlast the attempts.
- DDL and LOCK in a transaction block run in a savepoint. LOCK takes one more round trip, and the newly draining statements two.
- Upserts and sorted locks take a round trip for each shard, so a bulk upsert no longer uses its shards in parallel. This was not timed.

## Row locks of several calls

A statement locks rows on its shards at once, or in shard order. Two identical multi-shard UPDATEs therefore deadlocked in about 1% of their runs, and so did a sorted query or an upsert beside a client that locks those rows one by one.

`StatementRetry` now undoes and repeats a victim that has sent several writing or locking calls, with the limits above, and agents prefer a validated write as the victim. The next attempt first locks its rows on one shard after another. Without that, eight clients
with the same UPDATE still had 6 errors in 23 statements. The statement then [acts as if sent later](write-changes-later-rows.md#statements-that-act-as-if-sent-after-their-wait).
The tests are `sortedQueryLocksInKeyOrder` and `WaitingWriteTest.writeOfSeveralShardsRunsAgainAfterADeadlock`.

**Cost.** Each cycle still lasts until its detection, so those eight clients finish under three statements a second. A real cycle through an earlier lock is reported after a second detection.

**What remains.** In a transaction block, an INSERT has no savepoint, and cannot be repeated; nor can a statement under REPEATABLE READ (`WaitingWriteTest.sortedQueryLocksInKeyOrderUnderRepeatableRead`, expected to fail). If the victim is the client that locks one by one, it gets `40P01`.

## LOCK under REPEATABLE READ

It was at first not repeated, on the assumption that a savepoint cannot precede the snapshot. Only an open one cannot. The tests are `tableLockUnderRepeatableReadWaitsForAnOpenTransaction` and,
for the longer drain, `schemaChangePassesSteadyLongTransactions`.
