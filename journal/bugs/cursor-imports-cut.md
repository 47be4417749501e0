# A cursor imported a cut's snapshot into a READ COMMITTED transaction

**Found by** the [cluster simulation](../cluster-simulation.md), in 10 of its first 500 seeds. Commit 32eb72d9 has it.

**Symptom.** A cursor that fetches on demand, as for a volatile function, failed with `25001`. On a shard that the transaction had not used yet, the import
succeeded, and made that part REPEATABLE READ. It needs earlier executions of the same query without a cursor that took a brief cut, and a shard that then misses a round of the cursor's cut.

**Cause.** A cursor runs inside the client's transaction, so its cut must hold commits. It inherited the hint for a brief hold, which
`CutRequest.prepareRetry` replaces by exported snapshots after a timeout.

**Fix.** A round that stays in the transaction never takes a brief cut.

**Test.** `ClusterSimulationTest`. No test on a real cluster reproduces it.
