# Autocommit reads got 40001 just after an agent was killed

**Found by** a model tester, as a lead from a run with bucket moves. The move has no part in it.

**Symptom.** Beside cross-shard transfers, 2 of 10 kills of an agent made queries on several shards fail with "the statement could not read one state of all shards",
0.1 s after they were sent, for up to 5 s. The manual promises a wait, and then class 53.

**Cause.** The kill left a prepared part on a running shard whose decision shard was unreachable. A cut does not wait for such a fence: it omits its rows, and refuses the
calls that need them. The proxy took that for a conflict, and used its 12 attempts at once, each on a new cut that omitted the same rows. Writes that need a cut did the same.

**Fix.** After a shard has refused a call of a cut, `StatementRetry` releases the cut and sends that shard a probe, which passes the fences on the call's rows.
The statement continues when the transaction is resolved, or gets `53300` after 5 s, like a read of the current state.

**Wrong guess.** That the implicit transaction of a portal was lost. A result gets a portal only after it has overflowed a batch.

**Cost.** One round trip for each attempt whose cut has expired.

**Test.** `InterruptedCommitTest.readsAtATimestampAndOfACutWaitForAnUnreachableDecisionShard`. It causes the cut with injected conflicts in an in-process gateway. Since bd1af0c6 it sleeps 500 ms between its two phases, because a proxy rejects new scatters for a backoff of 100 ms after `53300`. A reviewer who did not write either change found the same outcomes asserted.
