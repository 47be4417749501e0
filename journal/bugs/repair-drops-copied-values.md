# The repair of an old disk dropped the only copy of its values

**Found by** reading the code.

**Symptom.** A migration added a column, filled it from an old one and dropped that. After `node accept-data-loss` on a disk from before it, the new column was NULL and
the old one was gone, so values that the disk did have were lost without a warning. DROP TABLE after INSERT … SELECT, and USING another column, did the same.

**Cause.** The DDL log has the schema changes, but not the writes between them.

**Fix.** `DroppedValues` runs such a statement in a savepoint, and finds the columns with a value that it drops or replaces. The repair stops before it, with the earlier
changes applied, so that the operator can repeat the write. `--accept-drop VERSION` continues up to the next one.

**Test.** `OldDiskPlacementTest`.

**Attempts and costs.** Stopping only if the replay has also added a column would miss a disk from between the ADD and the UPDATE. So a plain DROP needs the option
too. Saving the values in a table was rejected: the shard would serve NULLs meanwhile. A statement with DROP or USING runs twice in a repair.
