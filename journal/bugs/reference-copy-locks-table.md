# COPY into a reference table locked the whole table

**Found by** a model tester (`reference_copy_locks_table`). Two transactions that each inserted a row and then copied another deadlocked.

**Cause.** COPY loaded all copies at once, so it took SHARE ROW EXCLUSIVE to order the writers of one key.

**Fix.** Like any reference write, it takes ROW EXCLUSIVE and loads the home copy first.

**Cost.** Two steps for each batch instead of one. Not timed.

**Test.** `InterleavingTest.copiesIntoAReferenceTableLockOnlyTheirRows`.
