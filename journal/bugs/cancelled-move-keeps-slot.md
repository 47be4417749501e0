# A cancelled move kept its replication slot

**Found by** a model tester, on 593509b0. Cases: `history/cancelled_move_keeps_slot`.

**Symptom.** After `moves cancel`, each abandoned attempt retained WAL until an open write transaction ended.

**Cause.** A WAL sender that waits for a transaction does not notice its closed socket.

**Fix.** The attempt terminates the sender if the creation of its slot fails.

**Test.** `UserExpressionMoveTest.cancellationEndsTheWaitForASlot`.
