# FOR UPDATE in a subquery locked a whole reference table

**Found by** a model tester (`reference_subquery_locks_table`).

**Symptom.** After `UPDATE coupons … WHERE id = (SELECT id FROM coupons … LIMIT 1 FOR UPDATE SKIP LOCKED)`, all other writers and lockers of the table waited, or got `55P03` or `40P01`. The manual did not say so.

**Cause.** Only an outermost query returns the keys that the other copies must lock, so a subquery [took a table lock](../reference-locks.md).

**Fix.** In an UPDATE or DELETE of a reference table, `ReferenceLockStage` runs a subquery for primary key columns with a LIMIT as a statement of its own, and passes its rows to the write.

**Cost.** About three more round trips.

**Test.** `ReferenceLockTest.writeLocksOnlyTheRowsOfItsLimitedSubquery` and `concurrentWorkersTakeEachRowOnce`.

**Regression.** A key of a composite or enum type got `0A000` under `extra_float_digits = 0`, because the rows travelled as text in the session's format. The stage now returns them through `kiloshard.format_exact` (`composite-values.sql`).

**Still open.** Other locking subqueries keep the table lock. Without a LIMIT, a stage would lock rows that the outer query never reads, and another client's SKIP LOCKED would then omit them instead of waiting.
`ReferenceLockTest.subqueryWithoutALimitLocksOnlyItsRows` is expected to fail.

A model tester also found that SKIP LOCKED waits for a foreign key check's lock on another copy than the home copy. Skipping that row would mean releasing it on the copies that are already locked,
and running the query again without it. That was not attempted (`skipLockedSkipsTheLockOfAForeignKeyCheckOnAnyCopy`, expected to fail).
