# A failed CREATE INDEX CONCURRENTLY left a hidden index

**Found by** a model tester, on 593509b0. Cases: `growth/index_build_beside_join`, `timed_out_unique_build_rejects_writes`.

**Symptom.** Beside a join the statement got `42P01`. Then, and after a timeout or cancellation, a hidden unique index rejected writes.

**Cause.** It built on the members at its start and renamed on those at its end. A failed rename discarded nothing, and the drop after a failed build had the
client's timeouts and cancellation.

**Fix.** The rename repeats the statement if a shard has joined, which builds only there. Any other failure drops the builds in the background, without a
timeout. The log gets the definition as printed at the rename. A dead proxy, or one that cannot reach a shard, drops nothing. So the proxy renews its builds,
`IndexBuildSweeper` drops the others, and the rename first checks that every shard's build is valid.

**Test.** `InterruptedMembershipTest.concurrentIndexBuildIncludesAShardThatJoinsMeanwhile` and `JoinReplayTest.timedOutIndexBuildLeavesNoIndex`;
`OneShardDdlTest.dropsTheIndexBuildOfADeadProxy`.

**Attempts and costs.** The index exists until the transactions that blocked its build have ended. A lock as the sign of a live proxy would need an open transaction,
which blocks moves.
