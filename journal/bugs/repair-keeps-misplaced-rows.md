# `accept-data-loss` left rows on the wrong shard

**Found by** a model tester, on 023f7ff3. The fix of K28 caused it; 593509b0 refused such a disk.

**Symptom.** A table had been emptied and sharded after the old disk's time. After the repair it had duplicate primary keys, and rows that no routed statement
reached.

**Cause.** The repair replays the lost schema changes, but not the proxy's check that the table was empty.

**Fix.** `OldRowPlacement` checks that each table with another name or placement has only rows of the shard's buckets. Otherwise the command refuses and names
the table.

**Test.** `OldDiskPlacementTest`.

**Attempts and costs.** Requiring such tables to be empty would also refuse a renamed one. Deleting the rows would lose what the operator may want to load
again.

**Identity and serial columns.** A model tester later showed the same mistake for them (`accept_data_loss_replays_empty_table_ddl`). The replay of ADD COLUMN numbered the old rows from the
shard's own sequence, so lookups by a routing ID missed them and `serial` values repeated. The replay now refuses that statement on a distributed table with rows, and the repair checks
the values of each new routing ID. That costs two reads of the schema for each replayed ADD, and a scan of each renamed table that has a routing ID.

**Foreign rows.** The same tester showed that the check was skipped once a bucket had left the shard (`accept_data_loss_skips_placement_check`); the cleaner deletes only the buckets that were present.
The first repair skipped it only for a table that may merely be renamed, or whose shard key may be, since its foreign rows would fail it. That still missed a table that had also changed its placement.
The check now always runs, and accepts the rows of every bucket that the shard's ownership record lists as present, so it need not recognize renames.
The cleaner waits for the repaired catalog, and then deletes those rows by the new placement. Before, it took a table for dropped once the repair had replayed its rename.
Test: `OldDiskAfterMoveTest.repairChecksThePlacementWhileTheShardHasForeignRows`.

**A key of the same name.** A model tester showed that the check was skipped when the shard key had kept its name but changed from an integer to text (`accept_data_loss_keeps_rows_of_old_key_type`).
Placements now differ if their hash functions do, or the key's position among the columns, which also covers another column that took its name. That costs a scan after a lost DROP of an earlier column.
Test: `OldDiskPlacementTest.repairRefusesRowsFromBeforeAnotherKeyOfTheSameName`.
