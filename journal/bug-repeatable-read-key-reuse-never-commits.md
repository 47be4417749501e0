# REPEATABLE READ could never reuse a global key in a savepoint

**Found by** a model tester, on 593509b0. Case: `concurrency/repeatable_read_key_reuse_never_commits`.

**Symptom.** A transaction that freed a key inside a savepoint and inserted it again got `40001` on every attempt.

**Cause.** It looks for a committed row that its snapshot may lack, and recognized its own change only by the top-level transaction ID.

**Fix.** A row that is older than the snapshot's xmin is in the snapshot, so if the transaction cannot find it, it has changed it itself.

**Test.** `InterleavingTest.repeatableReadReusesAKeyThatItFreedInASavepoint`.

**Attempts and costs.** `pg_visible_in_snapshot` would be exact but for subtransaction IDs, which it can report as visible too early. `40001` therefore remains
until the write transactions that are older than the row have ended.
