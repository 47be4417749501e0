# REPEATABLE READ always failed after two locks with different settings

**Found by** a model tester; it precedes 9c1a6f2f. Script: `lock_before_first_query`.

**Symptom.** `LOCK` of a reference table and then a write of it got `40001` in every try. So did two LOCKs with a `SET LOCAL lock_timeout` between them.

**Cause.** A reference write begins with a lock of its own, under other settings. The agent changed them with `SELECT set_config`, which took the snapshot, so that the cut's could not be imported.

**Fix.** Before the import, a LOCK gets only its `lock_timeout`, by SET. The other settings follow with the first query.

**`search_path` and the role.** A change of either between two such LOCKs still gave `40001`, because it was followed by DISCARD PLANS, which takes a snapshot too. A LOCK has no plan, so both now go by SET, and DISCARD PLANS waits for the first query.
The new test also showed a wrong answer: with several schemas in the path, the proxy resolved them inside the transaction, which took its snapshot before the second LOCK. It now does that only after the transaction's own DDL.

**Tests.** `ReferenceLockTest.repeatableReadWritesAfterLocksWithDifferentSettings`. `secondLockBeforeTheSnapshotObeysANewLockTimeout` guards the new path, and passed before it too.
`TransactionStateTest.lockBeforeTheSnapshotFollowsANewSearchPathOrRole` covers `search_path` and the role.
