# A deferred trigger's writes fail a cross-shard COMMIT

**Found by** a model tester (`deferred_trigger_fails_cross_shard_commit`).

**Symptom.** A deferred trigger inserts a child and then its parent, under a deferred foreign key. COMMIT gets `23503` if the transaction also wrote another
shard.

**Cause.** `Transaction.checkConstraints` runs SET CONSTRAINTS ALL IMMEDIATE before PREPARE, which also makes the checks of the trigger's own writes immediate.
593509b0 did that on some parts, and the fix of slow deferred checks does it on all.

**Fix.** None yet. Setting only the triggers immediate first is untried.

**Test.** `InterleavingTest.deferredTriggerMayInsertAChildBeforeItsParent`, expected to fail.
