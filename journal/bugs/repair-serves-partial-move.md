# `accept-data-loss` served the incomplete copy of a move

**Found by** a model tester. Script: `accept_data_loss_serves_partial_move`.

**Symptom.** The old disk was from a time at which its shard was a move's target. After the repair, the bucket had a part of one transaction: child rows without their parents.

**Cause.** `Ownership.adoptMoves` made the buckets owned with whatever rows the disk had, also those of an unfinished import or deletion.

**Fix.** The agent refuses the disk while such a bucket has rows, and prints the statements that delete them.

That check first failed on a disk that commit 593509b0 had refused, as another model tester found (`accept_data_loss_of_unmigrated_partial_move`). A stale disk is never activated, so it was not migrated and lacked the role `kiloshard_mover`.
The agent now migrates a stale disk with such buckets before the check. The disk stays stale until the check passes.

**Test.** `OldDiskAfterMoveTest.repairRefusesTheIncompleteCopyOfAMove`.

**Costs.** A copy that was complete is refused too, since the disk does not record that. Deleting the rows automatically would destroy what can be their only copy.
