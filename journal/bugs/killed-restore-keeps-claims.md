# A killed restore could not be repeated

**Found by** reading the code, after a model tester had listed it as untried.

**Symptom.** After SIGKILL, the same command was refused for lack of ID numbers, or because the directory was not empty. `up` created an empty cluster in that directory.
A damaged last point also prevented the restore of every earlier one.

**Cause.** Only an exception undid the claims and the files, and each run has a new secret, so its predecessor's claims counted as another cluster's. Every restore
reads the last point for its ID ceiling.

**Fix.** `RestoreStaging` records the new cluster before it starts, and deletes that record last. `up` and `run` refuse while it exists, and the next restore
undoes it. The claims follow the recovery of the shards, so deleting the directory instead rarely leaves one. Each run has its own temporary
directory, because the `cp` and `postgres` of a killed one continue. For a damaged last point, its time gives the ceiling.

**Test.** `RestoreTest.killedRestoreStartsNoNodeAndCanBeRepeated` and `damagedLastPointPreventsNoEarlierRestore`.

**Attempts and costs.** The first record listed names. A model tester moved the original's files back after an interruption, and the repetition deleted them
(`repeated_restore_deletes_original_disks`). It now deletes only directories with the attempt's marker file, and a configuration with its secret; another cluster can start there.
Of two concurrent restores that choose the same numbers, one or both are now refused at the end instead of the start.

**Prune.** A killed `backup prune` never deleted a removed shard's files, because it had already deleted the only points that name the shard. It now deletes those
files first (`interruptedPruneStillDeletesARemovedShard`).
