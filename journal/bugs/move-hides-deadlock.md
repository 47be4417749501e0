# A deadlock through a move's backend was never detected

**Found by** a model tester. Case: `deadlock_through_row_cleaner_undetected`.

**Symptom.** Two transactions that deleted different reference rows waited for good. One PostgreSQL has no cycle there.

**Cause.** Their cascades also lock a moving bucket's second copy. The deletion on the source, or a batch of changes on the target, held one such row while it
waited for another. The deadlock detector knows only clients' backends.

**Fix.** `LockRetry` rolls such a transaction back after 200 ms and repeats it.

**Test.** `SchemaChangeDuringMoveTest.holdsNoRowWhileItWaitsForACascade`.

**Attempts and costs.** Adding these backends to the wait graph would fail a client that has no conflict of its own. SKIP LOCKED would leave rows behind.
