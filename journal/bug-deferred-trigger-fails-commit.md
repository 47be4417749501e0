# A deferred trigger's writes fail a cross-shard COMMIT

**Found by** a model tester (`deferred_trigger_fails_cross_shard_commit`).

**Symptom.** A deferred trigger inserts a child and then its parent, under a deferred foreign key. COMMIT gets `23503` if the transaction also wrote another
shard.

**Cause.** `Transaction.checkConstraints` runs SET CONSTRAINTS ALL IMMEDIATE before PREPARE, which also makes the checks of the trigger's own writes immediate.
593509b0 did that on some parts, and the fix of slow deferred checks does it on all.

**Fix.** The catalog names the deferrable triggers that write. The agent makes those immediate first, while the checks of their writes are still deferred, and then all others.

**Rejected.** Leaving them to PREPARE keeps PostgreSQL's exact order, but brings back [the waits beside prepared parts](bug-deferred-check-inside-commit.md). Trying the immediate form in a savepoint first would run the triggers twice.

**Order.** At first every deferrable trigger that writes ran before the checks that were queued earlier. Now they do so only if the writes of one can queue a deferred event: the target has a trigger, partitions,
a foreign key action or a deferrable constraint that the write can fire. Otherwise they keep their positions in the queue. The catalog does not list exclusion constraints, so a deferrable one on the target of a foreign key
is checked at such a trigger's INSERT.

**Regression.** Running only those triggers first that can queue an event swapped them with the other writing triggers, and a model tester got wrong rows (`deferred_triggers_swap_order`).
The test is `InterleavingTest.deferredTriggersKeepTheirOrderOnSeveralShards`.

**Difference.** On several shards, such triggers still run first, and one that fires another runs it at once. PostgreSQL has no command that fires deferred triggers as COMMIT does, and SET CONSTRAINTS cannot
separate a constraint's queued events from its new ones. `InterleavingTest.deferredCheckPrecedesALaterTriggerThatQueuesChecks` and `deferredTriggerThatAnotherQueuesRunsLastOnSeveralShards`, whose wrong rows a model tester found, are expected to fail.

**Tests.** `InterleavingTest.deferredTriggerMayInsertAChildBeforeItsParent` and `deferredCheckPrecedesALaterTriggerOnSeveralShards`.
