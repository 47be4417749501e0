# REPEATABLE READ always failed after two locks with different settings

**Found by** a model tester; it precedes 9c1a6f2f. Script: `lock_before_first_query`.

**Symptom.** `LOCK` of a reference table and then a write of it got `40001` in every try. So did two LOCKs with a `SET LOCAL lock_timeout` between them.

**Cause.** A reference write begins with a lock of its own, under other settings. The agent changed them with `SELECT set_config`, which took the snapshot, so that the cut's could not be imported.

**Fix.** Before the import, a LOCK gets only its `lock_timeout`, by SET. The other settings follow with the first query.

**Limit.** A change of `search_path` or the role between two such LOCKs still gives `40001`: it needs DISCARD PLANS, which takes a snapshot too.

**Tests.** `ReferenceLockTest.repeatableReadWritesAfterLocksWithDifferentSettings`. `secondLockBeforeTheSnapshotObeysANewLockTimeout` guards the new path, and passed before it too.
