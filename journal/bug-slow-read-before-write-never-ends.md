# A write after a slow read of the same busy table never ends (open)

**Found by** a model tester. It precedes the fix of [K3](bug-later-commit-seen-alone.md).

**Symptom.** `UPDATE c … WHERE v >= (SELECT slow aggregate FROM c)` reads for over 5 s, beside steady writes to `c`. It gets `40001` after 12 attempts. During each, the writers waited 5 s and could get `53300`.
A query of several steps does the same if its transaction has written one of its tables.

**Cause.** Both steps must see the same transactions. A READ COMMITTED write cannot import a snapshot, so the cut holds the table's commits for the whole read, and ends after 5 s.

**Fix.** Only for the writers: such a statement takes no cut, since it would expire. It ends once an attempt meets no conflicting commit. REPEATABLE READ, or a separate statement for the read, avoids it.

**Test.** `InterleavingTest.writeAfterASlowReadOfItsOwnTableEndsBesideSteadyInserts`, expected to fail.
