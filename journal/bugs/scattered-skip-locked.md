# SKIP LOCKED on several shards skipped a free row, or made its UPDATE wait

**Found by** a model tester (`clients/skip_locked_update_waits`).

**Symptom.** `UPDATE … WHERE id IN (SELECT … LIMIT 2 FOR UPDATE SKIP LOCKED)` from 8 workers waited for another worker's row in about 1% of its executions. The search for the cause showed a wrong answer too:
such a query skipped a row of a transaction whose lock on another shard it had already taken.

**Cause.** The proxy appends a scatter's locking clause after planning, so the step's effects lacked `OBSERVES_LOCKS`. It therefore passed only the fences of its own tables, and its fetches passed none.
A repeated attempt also first locked the rows of the rejected one, which another worker could have taken meanwhile. A lock step that needed no validation would have had that effect even with the flag.

**Fix.** `PlanBuilder` adds the flag, and `ReadValidator` notices it in every call. A sorted query with NOWAIT or SKIP LOCKED still locks one shard after another, so that two of them do not both fail.

**Cost.** Such a query now waits for all fences in its buckets, as one on a single shard does.

**Test.** The scatter of `IsolationTest.fetchSkipsNoRowOfATransactionThatHasReleasedAnotherRow`. The case had 8 timeouts in 811 statements, and has none in 2,138. `WaitingWriteTest.repeatedJobClaimWaitsForNoOtherWorker` has the wait itself.
