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

## What remains

A client that locks rows one by one in key order can deadlock with a statement that locks them in shard order. `sortedQueryLocksInKeyOrder` is expected to fail.
Repeating that statement, as for DDL, would replace a retryable error by [a later snapshot](bug-write-changes-later-rows.md). Key order for queries alone would make them deadlock with upserts, which cannot return to a shard in a second statement.

LOCK under REPEATABLE READ was at first not repeated, on the assumption that a savepoint cannot precede the snapshot. Only an open one cannot. The tests are `tableLockUnderRepeatableReadWaitsForAnOpenTransaction` and,
for the longer drain, `schemaChangePassesSteadyLongTransactions`.
