# Savepoints and locks differed from PostgreSQL's

Found by a model tester. Case: `concurrency/savepoint_and_lock_differences`.

**A failed subtransaction kept its locks** on the other shards until ROLLBACK TO. `TransactionBlock.abortStatement` now returns to the innermost savepoint at once, which costs a round trip for each error
inside a savepoint. Test: `TransactionStateTest.failedSubtransactionReleasesItsLocksOnAllShards`.
