# `shard remove` reported a cancellation although the shard was removed

**Found by** a model, as a lead without a script. The test below reproduced it.

**Symptom.** `moves cancel` near the end of `shard remove` made that command exit with 1. The controller removed the shard anyway, but its local nodes stayed, so `shard add` failed and asked for another `shard remove`.

**Cause.** A cancellation keeps only a shard that still owns buckets, but the command failed on every cancellation.

**Fix.** The command continues while the shard is draining or gone. The other commands that wait for moves have no step after the wait that changes anything.

**Test.** `InterruptedMembershipTest.removalOfAShardWithoutBucketsContinuesAfterMovesCancel`.
