# A trigger made the copies of a reference table differ

**Found by** a model tester, on 9c1a6f2f. Script: `cascaded_trigger_diverges_reference_copies`.

**Symptom.** `products` has `ON DELETE SET NULL` to `discounts`, and a BEFORE UPDATE trigger that reads `rates`. Beside a writer of `rates`, 35 of 200 rows had another price on each shard, for good.
Without a second client, a DELETE of 39,991 rows made a trigger count 4 rows at home and 9,995 elsewhere.

**Cause.** Each copy runs foreign key actions, and so their triggers. A trigger counted as repeatable if it was not volatile, although it could read reference tables: at a later snapshot, and between the statements that carry a large write.

**Fix.** Such a write first blocks the writers of the tables that those triggers read or change, which gives the right answer beside concurrent writes. Afterwards it compares the copies' checksums, and gets `0A000` if they differ.
That one check also covers the order of rows and the copies' settings.

**Rejected.** Refusing the trigger would stop all DDL of a cluster that has one. Refusing every such write would break a category tree whose trigger reads its own table, which nearly always works.

**Cost.** Only for these writes: a table lock until the transaction ends, the privileges for it, and a scan of each changed reference table on every shard.

**Tests.** `ReferenceLockTest.triggerOfAnActionReadsOneStateOnAllCopies` and `actionIsRefusedOnlyIfItsTriggerMakesTheCopiesDiffer`.
