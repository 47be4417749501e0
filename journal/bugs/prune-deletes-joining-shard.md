# Pruning deleted the archive of a live shard

**Found by** a model tester, on 023f7ff3. The fix of K27 caused it; 593509b0 is not affected.

**Symptom.** If the oldest retained point was stored during `shard add`, `backup prune` deleted all files of the new shard, and no later point could be
restored.

**Cause.** Points now omit a joining shard, and pruning took every omitted shard for a removed one.

**Fix.** A shard's files are deleted only if a deleted point has the shard and the oldest retained one does not.

**Test.** `RestoreTest.pruneKeepsTheFilesOfAJoiningShard`.

**Attempts and costs.** Pruning reads each point that it deletes. If it is killed between the points and a removed shard's files, those stay. Comparing the
times of a shard's files with the point's would depend on clocks.
