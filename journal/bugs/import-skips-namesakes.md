# Skipping a table also dropped other objects of that name

**Found by** a model tester, on 023f7ff3; also in 593509b0. The same tester found that `check` passed a table that is hash-partitioned by an enum, whose copy
then failed.

**Symptom.** With `skip: [public.number]`, another table's serial column `number` lost its default.

**Cause.** The name was compared with every entry of the dump, although it had matched a table.

**Fix.** A name that matches a relation skips only that. `check` names hash partitions by an enum, since the import follows changes for each partition.

**Test.** `ImportSafetyTest.skippedTableLeavesItsNamesakes` and `checkNamesHashPartitionsByAnEnum`.
