# REPEATABLE READ could never reuse a global key in a savepoint

**Found by** a model tester, on 593509b0. Case: `concurrency/repeatable_read_key_reuse_never_commits`.

**Symptom.** A transaction that freed a key inside a savepoint and inserted it again got `40001` on every attempt.

**Cause.** It looks for a committed row that its snapshot may lack, and recognized its own change only by the top-level transaction ID.

**Fix.** If the transaction cannot find a row that is in its snapshot, it has changed that row itself. A committed row is in the snapshot unless its ID is at or above the snapshot's xmax,
or at or above that of a transaction which the snapshot lists as running and which has committed since.

**Test.** `InterleavingTest.repeatableReadReusesAKeyThatItFreedInASavepoint`, beside an older open transaction.

**Attempts and costs.** `pg_visible_in_snapshot` can report a subtransaction as visible too early. The first fix compared with the snapshot's xmin, so `40001` lasted as long as any older write transaction.
Now such a transaction fails only the attempt during which it commits.
