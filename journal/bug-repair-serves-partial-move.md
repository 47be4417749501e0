# `accept-data-loss` served the incomplete copy of a move

**Found by** a model tester. Script: `accept_data_loss_serves_partial_move`.

**Symptom.** The old disk was from a time at which its shard was a move's target. After the repair, the bucket had a part of one transaction: child rows without their parents.

**Cause.** `Ownership.adoptMoves` made the buckets owned with whatever rows the disk had, also those of an unfinished import or deletion.

**Fix.** The agent refuses the disk while such a bucket has rows, and prints the statements that delete them.

**Test.** `OldDiskAfterMoveTest.repairRefusesTheIncompleteCopyOfAMove`.

**Costs.** A copy that was complete is refused too, since the disk does not record that. Deleting the rows automatically would destroy what can be their only copy.
