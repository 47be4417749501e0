# Two restores issued equal IDs (K4)

**Found by** the manual, and confirmed by a model tester. Case: `operator/two_restores_issue_same_ids`.

**Symptom.** Two clusters from one archive got the same ID server numbers, and issued hundreds of equal IDs in 10 s. Numbers also wrapped around to the
original's.

**Cause.** The numbers depended only on the archive's configuration.

**Fix.** A restore records its numbers in the archive, and avoids those of the original, of its predecessors and of earlier restores. If too few of the 8 are
left it refuses, until `--reuse-id-numbers` confirms that the other clusters have stopped. The original's archiver copies these records to ZooKeeper, and an ID server
with a claimed number gets no first lease.

**Test.** `RestoreTest.secondRestoreIsRefusedWithoutFreeIdNumbers` and `addedIdServerWaitsWhileARestoreHasItsNumber`.

**Attempts and costs.** Repeated restore drills now need the option. **Still open:** restores from two copies of an archive start from identical states and
cannot communicate, so no choice of 3 bits separates them (`RestoreTest.restoresFromTwoCopiesHaveDifferentIdNumbers`, expected to fail). Two archives of one
cluster are in the same position once it is gone, and so is an original that had stopped archiving before the restore. Refusing every restore from a copy
was considered: a copy can be recognized only by its path or inode, which also change with a mount, and it would refuse the ordinary restore from an off-site
copy without making it safer.
