# A join delayed reference writes by 5 s

**Found by** a model tester, on 593509b0. Cases: `growth/join_delays_reference_writes`.

**Symptom.** Beside one open reference write, the others waited for 5 s again and again.

**Cause.** They queued behind the request for a SHARE lock, which had the timeout of DDL.

**Fix.** That timeout is 1 s.

**Test.** `JoinReplayTest.waitsForAReferenceWriteWithoutDelayingOthersForTwoSeconds`.

**Attempts and costs.** A join needs a moment in which no reference transaction lasts another second.
