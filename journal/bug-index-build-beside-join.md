# CREATE INDEX CONCURRENTLY failed beside a join

**Found by** a model tester, on 593509b0. Cases: `growth/index_build_beside_join`.

**Symptom.** The statement got `42P01`, and left a hidden unique index that rejected writes.

**Cause.** It built on the members at its start and renamed on those at its end. A failed rename discarded nothing.

**Fix.** The rename repeats the statement if a shard has joined, which builds only there. Any other failure discards the builds. The log gets the definition as
printed at the rename.

**Test.** `InterruptedMembershipTest.concurrentIndexBuildIncludesAShardThatJoinsMeanwhile`.
