# SET CONSTRAINTS took the snapshot, and READ ONLY could fail the commit

Found by a model tester. Cases: `clients/set_constraints_takes_snapshot`, `clients/read_only_transaction_cannot_commit`.

**Snapshot.** SET CONSTRAINTS was sent as an ordinary write, which takes the cut of a REPEATABLE READ transaction. While the transaction has changed nothing, it is now sent as LOCK is.

**Commit.** A decision shard inserts a row in the client's transaction, which fails in read-only mode. A part that has only locked under READ ONLY now ends by a rollback. A part with writes does not
get the mode for reads and LOCK, which cannot write, and a part that may have it does not decide.

**Tests.** `TransactionStateTest.setConstraintsTakesNoSnapshot` and `transactionCommitsItsWritesAfterBecomingReadOnly`.

**SERIALIZABLE.** SET CONSTRAINTS went to every shard, so it got `0A000` at that level, as a model tester noted. It now goes to the transaction's shard. Before there is one, a separate transaction checks
the names, and the command precedes the first request. After an open savepoint that case is still refused. The test is `TransactionStateTest.serializableTransactionDefersAConstraint`.

**Deferred triggers.** A model tester saw that a deferred trigger could write at COMMIT after SET TRANSACTION READ ONLY, where PostgreSQL gives `25006`. The part stayed writable for the commit's own bookkeeping.
The proxy now first runs the deferred events of such a transaction in read-only mode, under a savepoint whose release makes the part writable again. A READ ONLY that was set inside an open savepoint ends with it, before the triggers.
That costs three requests for each shard that has written a table with a deferrable constraint, and only in a transaction that became read-only after that write.
The tests are `OpenDifferencesTest.readOnlyModeRejectsTheWriteOfADeferredTrigger` and `TransactionStateTest.deferredTriggerRunsInTheAccessModeOfTheCommit`.
