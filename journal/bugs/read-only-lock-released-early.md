# A lock taken under READ ONLY was released before the commit

**Found by** a model reviewer, by reading, and reproduced.

**Symptom.** A transaction wrote on one shard, ran SET TRANSACTION READ ONLY, and took an advisory or table lock on another. The lock's next holder could miss that write.

**Cause.** A part that has only locked under READ ONLY [ends by a rollback](transaction-modes.md), which the proxy sent at the same time as the commit. A lock from before the mode's change was not affected, since its part commits. Row locks are refused under READ ONLY.

**Fix.** The rollback follows the commit, and the client's reply follows both.

**Cost.** One more round trip for such a transaction.

**Test.** `WaitingWriteTest.lockOfAReadOnlyTransactionLastsUntilItsCommit`.
