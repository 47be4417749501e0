# A write after a slow read of the same busy table never ended

**Found by** a model tester. It precedes the fix of [K3](later-commit-seen-alone.md).

**Symptom.** `UPDATE c … WHERE v >= (SELECT slow aggregate FROM c)` reads for over 5 s, beside steady writes to `c`. It got `40001` after 12 attempts. During each, the writers waited 5 s and could get `53300`.

**Cause.** Both steps must see the same transactions. A READ COMMITTED write cannot import a snapshot, so the cut held the table's commits for the whole read, and ended after 5 s.

**Fix.** The read uses an exported snapshot, and the write is accepted if it [selects the same rows](later-commit-seen-alone.md#slow-statements-that-write-or-follow-a-write) in that snapshot.

**Test.** `InterleavingTest.writeAfterASlowReadOfItsOwnTableEndsBesideSteadyInserts`.

**Still open.** The statement gets `40001` if rows begin or cease to match its condition in every attempt, or if that write also reads another table or calls a volatile or user's function. So does a query with two steps on a busy table that its transaction has written.
REPEATABLE READ, or a separate statement for the read, avoids it. `WriteStepIsolationTest.writeAfterAVerySlowReadEndsBesideInsertsThatItSelects` is expected to fail.
