# ROLLBACK TO undid writes from before its savepoint

**Found by** a model tester, on 023f7ff3. The fix of K25 caused it; 593509b0 is not affected.

**Symptom.** After LOCK TABLE, DDL or TRUNCATE beside another client's DDL, `ROLLBACK TO` went back to that statement, and COMMIT succeeded without the writes
since: 41 of 366 transactions.

**Cause.** `DeadlockRetry` left its internal savepoint open when the statement was repeated for a stale catalog. `TransactionBlock` assumed that its own list of
savepoints equals the transaction's.

**Fix.** A savepoint is identified by a number that the transaction never reuses, and the client's savepoint stores it. An open internal savepoint is then
harmless, and a released one gives an error.

**Test.** `TransactionStateTest.rollbackToSavepointKeepsEarlierWritesAfterARepeatedLock`.

**Attempts and costs.** Releasing the savepoint on that one path would have left the assumption for the next internal savepoint.
