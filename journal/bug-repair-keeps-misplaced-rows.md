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
