# Commands reused or lost the nodes of a local cluster

**Found by** a model tester, on 593509b0. Cases: `operator/shard_add_after_interrupted_remove`, `operator/concurrent_commands_lose_shard_entry`,
`operator/shard_add_collides_with_attached_name`, and K26.

**Symptom.** `shard add` submitted a removed shard's database and never ended, or took an attached shard's name. A concurrent command erased its entry in the
file. A node that was started during its deletion kept its port.

**Cause.** The command took any configured node outside the routing table for a new one, and chose names from the file alone. Each command rewrote the file from
its own earlier copy.

**Fix.** `shard add` refuses an initialized database and skips the names in the routing table. Commands add and delete nodes under a file lock, and a deletion
stops its nodes again once they have left the file.

**Test.** `InterruptedMembershipTest.additionRefusesTheNodeOfARemovedShard` and `deletionKeepsTheNodesThatAnotherCommandHasAdded`;
`LifecycleTest.attachesOperatorsServerOnlyIfSuitable`. `SupervisorTest.deletionStopsANodeThatAnotherCommandHasStartedMeanwhile` forces the race of K26 with a named pipe as the configuration file.

**Attempts and costs.** Deleting the old database automatically was rejected, because a node can also be missing from a routing table that was lost.
