# A join delayed reference writes by 5 s

**Found by** a model tester, on 593509b0. Cases: `growth/join_delays_reference_writes`, `join_starves_behind_reference_writes`.

**Symptom.** Beside one open reference write, the others waited for 5 s again and again.

**Cause.** They queued behind the request for a SHARE lock, which had the timeout of DDL.

**Fix.** The request waits for 1 s. The join then watches the blocking transactions without a request, and waits for 5 s only if they have ended.

**Test.** `JoinReplayTest.waitsForAReferenceWriteWithoutDelayingOthersForTwoSeconds` and `joinsBesideOverlappingReferenceWrites`.

**Attempts and costs.** The first fix only shortened the timeout. A model tester showed that overlapping transactions of 3 s then stopped the join for good.
Such transactions still see one delay of their own length.
