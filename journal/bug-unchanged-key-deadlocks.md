# An UPDATE that assigns a global key its own value deadlocks with an upsert

**Found by** a model tester.

**Symptom.** One client saved a row with all its columns, as an ORM does, and another upserted it by its global unique key. They got `40P01` about once a
second. INSERT and DELETE of that key do the same.

**Cause.** By reading: the UPDATE locks the row and then the claim, although the key is unchanged, and the upsert locks them in the other order.

**Fix.** None was tried. The UPDATE needs no claim for a key that it leaves unchanged, but its reply has only the new value.

**Test.** `WaitingWriteTest.assignmentOfAnUnchangedGlobalKeyPassesAWaitingUpsert`, expected to fail.
