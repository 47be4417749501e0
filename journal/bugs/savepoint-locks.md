# Savepoints and locks differed from PostgreSQL's

Found by a model tester. Case: `concurrency/savepoint_and_lock_differences`.

**A failed subtransaction kept its locks** on the other shards until ROLLBACK TO. `TransactionBlock.abortStatement` now returns to the innermost savepoint at once, which costs a round trip for each error
inside a savepoint. Test: `TransactionStateTest.failedSubtransactionReleasesItsLocksOnAllShards`.

**The victim of a cross-shard deadlock could not return to its savepoint**, because the agent rolled its whole part back. It now fails only the waiting statement, and the proxy rolls back as after
any error. Test: `TransactionStateTest.victimOfCrossShardDeadlockReturnsToItsSavepoint`.

**FOR UPDATE of a reference row in ON CONFLICT or RETURNING** locked only one copy, because an INSERT into a sharded table skipped `ReferenceLockPlanner`. It now locks the table on every shard, as other
subqueries do. Test: `TransactionStateTest.referenceLockInUpsertExcludesAllShards`.
