# A cutover deadlocked with TRUNCATE on the source

**Found by** a model tester, on 593509b0. Case: `operator/import_cutover_deadlocks_with_truncate`.

**Symptom.** The command and all writes of the source waited until it was killed.

**Cause.** One connection held the locks and another read the last changes. TRUNCATE queued between them, and PostgreSQL cannot see a cycle through a client.

**Fix.** The last round has a lock timeout and no retries of its own. After a transient error the command releases the locks, catches up and tries again, up to
10 times. The rejecting triggers now also fire in replica mode and for subscriptions, which was one of the tester's leads.

**Test.** `ImportSafetyTest.cutoverYieldsToAQueuedExclusiveLock`.
