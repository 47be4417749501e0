# Two switchovers without a write marked a healthy shard as stale

Found by a model tester: `application/switchover_and_back_refuses_healthy_shard`.

**Cause.** PostgreSQL logs a sequence 32 values ahead. A standby has the logged value, and a cleanly stopped primary keeps the lower one, so its next
epoch started below the previous epoch.

**Fix.** An epoch starts at no less than any earlier one, and logs its position with `setval`. A counter without marks needs only its epoch, which also
clears the histories that the previous release has left.

**Test.** `NodeIdentityTest.servesAfterTwoSwitchoversWithoutAWrite`.
