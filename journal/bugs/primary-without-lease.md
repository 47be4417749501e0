# A primary had a promotable standby and no read lease

Found by a model tester: `durability/deposed_primary_without_lease`.

**Symptom.** A deposed primary served stale reads, if its agent had activated the shard between the controller's `enableLease` and the next round.

**Cause.** An activation takes its lease from `synchronous_standby_names`, which the controller set one round after its last `enableLease`.

**Fix.** A join counts as confirmed only after an `enableLease` that follows the confirmed setting.

**Test.** `FailoverSimulationTest.standbyBecomesPromotableOnlyOnceTheRunningActivationHasALease` runs the production replicator. On real processes the
window is 100 ms, and only the case reaches it, by pausing the controller repeatedly.
