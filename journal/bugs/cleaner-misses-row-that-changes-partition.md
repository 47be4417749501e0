# A moved row stayed on its source after it changed partitions

**Found by** a model tester, as a lead from reading 593509b0.

**Symptom.** Queries of all buckets then returned the row twice.

**Cause.** The cleaner deletes one partition at a time. A foreign key action from a reference table moved the row to one that was already done.

**Fix.** A last DELETE on each partitioned table with an updating action covers all its partitions with one snapshot.

**Test.** `SchemaChangeDuringMoveTest.cleanupFindsARowThatACascadeMovesToACleanedPartition`.

**Attempts and costs.** That DELETE is one more scan, without the throttle.
