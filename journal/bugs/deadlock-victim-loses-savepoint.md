# The victim of a deadlock lost its savepoint

**Found by** a model tester (`deadlock_victim_loses_savepoint`). After `40P01` in `ORDER BY … FOR UPDATE`, ROLLBACK TO got `40001`.

**Cause.** The agent failed a victim's request alone only if that was a statement, and else rolled its part back. A sorted query or a cursor locks in fetches. A victim whose wait had just ended was rolled back too.

**Fix.** A fetch fails alone as well. A victim without a request, or with one that is younger than the detector's interval, is left alone.

**Tests.** `WaitingWriteTest.victimOfDeadlockInSortedLockKeepsItsSavepoint` and `victimWhoseWaitHasEndedKeepsItsSavepoint`.
