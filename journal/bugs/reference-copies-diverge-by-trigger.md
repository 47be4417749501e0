# A trigger made the copies of a reference table differ

**Found by** a model tester, on 9c1a6f2f. Script: `cascaded_trigger_diverges_reference_copies`.

**Symptom.** `products` has `ON DELETE SET NULL` to `discounts`, and a BEFORE UPDATE trigger that reads `rates`. Beside a writer of `rates`, 35 of 200 rows had another price on each shard, for good.
Without a second client, a DELETE of 39,991 rows made a trigger count 4 rows at home and 9,995 elsewhere.

**Cause.** Each copy runs foreign key actions, and so their triggers. A trigger counted as repeatable if it was not volatile, although it could read reference tables: at a later snapshot, and between the statements that carry a large write.

**Fix.** Such a write compares the copies' checksums. If they differ, it runs again with the writers of the triggers' tables blocked, which gives the right answer beside concurrent writes.
If they still differ, it gets `0A000`. That one check also covers the order of rows and the copies' settings.

**Failed attempt.** The first version always took the locks. A model tester found that it always failed as the first statement of REPEATABLE READ, and that 5 of 12 transactions on different rows deadlocked by upgrading their lock.
The second gave `0A000` for a race under REPEATABLE READ, which is now `40001`.

**Rejected.** Refusing the trigger would stop all DDL of a cluster that has one. Refusing every such write would break a category tree whose trigger reads its own table, which nearly always works.

**Cost.** Only for these writes: a scan of each changed reference table on every shard. After a difference, also table locks until the transaction ends, which can deadlock.

**Tests.** `ReferenceLockTest.triggerOfAnActionReadsOneStateOnAllCopies`, `actionWithAReadingTriggerLocksNoTable` and `actionIsRefusedOnlyIfItsTriggerMakesTheCopiesDiffer`.
