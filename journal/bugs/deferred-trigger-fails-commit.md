# A deferred trigger's writes fail a cross-shard COMMIT

**Found by** a model tester (`deferred_trigger_fails_cross_shard_commit`).

**Symptom.** A deferred trigger inserts a child and then its parent, under a deferred foreign key. COMMIT gets `23503` if the transaction also wrote another
shard.

**Cause.** `Transaction.checkConstraints` runs SET CONSTRAINTS ALL IMMEDIATE before PREPARE, which also makes the checks of the trigger's own writes immediate.
593509b0 did that on some parts, and the fix of slow deferred checks does it on all.

**Fix.** `DeferredChecks` fires the events in rounds, as COMMIT does. SET CONSTRAINTS selects the queued events before it fires the first. The agent therefore queues a marker event before a write
that can queue a deferrable trigger which writes. The marker restores the transaction's constraint modes, so the events that the round queues wait for the next round. A round that uses no command ID is the last.

**Cost.** Bookkeeping version 5, with one unlogged table. Such a transaction inserts and deletes three to five rows there on each shard, and needs one more round trip to PostgreSQL for each generation of events.
So does a cross-shard transaction that writes after DDL. A model tester measured 2,870 instead of 4,811 one-row commits with such a trigger in 3 s. Each round also names the deferrable constraints of the database
that have the rarer initial mode. At first it ran one SET CONSTRAINTS for each immediate one, and with 500 a commit took 29 ms (`deferred_load`).

**Failed attempts.** Each made some triggers immediate by name, and then all others.
- All deferrable triggers that write: they ran before the checks that were queued earlier.
- Only those whose writes can queue an event: they swapped with the other writing triggers (`deferred_triggers_swap_order`, by a model tester).
- All of them if one can queue an event: a trigger that another one queued ran at once, and wrong rows committed (`chained_deferred_trigger_runs_early`, by a model tester).

**Rejected.** Leaving them to PREPARE keeps the order, but brings back [the waits beside prepared parts](deferred-check-inside-commit.md). Trying the immediate form in a savepoint first would run the triggers twice.

**Wrong guess.** That SET CONSTRAINTS cannot separate a constraint's queued events from its new ones.

**Limit.** SET CONSTRAINTS names a constraint without its table. If two of one name and schema differ in their initial mode, both get the same mode for the writes of deferred triggers.

**Damage.** Kiloshard cannot tell which stored values depend on the order. Recompute what chains of deferred triggers have written in transactions on several shards.

**Tests.** `deferred-triggers.sql` in `WriteScriptTest`, and the methods of `InterleavingTest` whose names start with `deferred`.
