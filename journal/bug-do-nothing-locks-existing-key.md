# ON CONFLICT DO NOTHING locks an existing global key

**Found by** a model tester, on 593509b0. Case: `concurrency/do_nothing_locks_existing_global_key`.

**Symptom.** The statement locks the claim and the row until its transaction ends, so others wait, skip the row or deadlock.

**Cause.** `ClaimAcquisition` always locks, because the INSERT relies on the holder's row staying where it is.

**Fix.** None yet. Not attempted.

**Test.** `InterleavingTest.skippedInsertLocksNoRow`, expected to fail.
