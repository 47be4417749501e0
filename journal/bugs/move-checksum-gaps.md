# A move's checksums had two gaps (K16)

**Found by** the model that wrote journal/exact-moves.md.

**Symptom.** A difference was ignored if foreign key actions of a reference table overlapped three comparisons. Changes after the comparison are checked only by
their row counts.

**Cause.** Such an action changes the target independently of the stream, so the two sides were read at different states. A comparison inside the write hold
would take too long.

**Fix.** After such a difference, both snapshots are taken under a brief SHARE lock on the reference tables, and any difference restarts the attempt.

The second gap breaks no promise. Checksums are promised before the cutover, and every promise assumes that nothing writes to a shard except through its agent. The
gap's triggers within that assumption, TRUNCATE and generated columns, are fixed. What remains is a direct write on the target, and no comparison can close
that: the same write just after the cutover has the same effect. docs/guarantees.md lists it as an assumption.

**Test.** `UserExpressionMoveTest.comparesATableThatForeignKeyActionsKeepChanging`. The expected failure that wrote to the target directly was removed.

**Attempts and costs.** The first version locked the source before the target. A model tester showed that this deadlocks with writers, which lock the first member first
(`reference_cascades_block_move`). A second version locked that member twice, and so queued behind its own waiters.
`movesInBothDirectionsBesideConcurrentForeignKeyActions` runs this workload, but also passed with the second version; only the case told them apart. The lock delays reference writes by under 2 s. An attempt fails if 30 tries find no pause between their transactions. Comparing only the
changed rows in the hold was rejected: it scans a table without a key, and misses damage to other rows.
