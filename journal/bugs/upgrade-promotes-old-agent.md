# A failover or a repeated `restart` during an upgrade stopped a shard

Found by a model fixer, in a run of old and new agents with standbys.

**Symptom.** After an interrupted upgrade from 593509b0, the repeated `restart` never ended, and a shard gave `53000` from then on. Killing a primary between two hosts' upgrades did the same.

**Cause.** The new agent had migrated the shard's bookkeeping, which reaches the standby. The controller then promoted that standby, whose old agent refuses the version.

**Fix.** An agent's answer to a ping has the version that it can open. One below the shard's counts as down in an election, so a restarted primary is elected again. A switchover to it is refused, and `restart` then
restarts the node without one. An upgrade that was interrupted after one agent then survived a kill of its primary, and completed when repeated.

**Cost.** A migrated shard has no failover until its standby's agent is upgraded. Postponing the migration is no option, because the new agent needs the new functions. A controller of 593509b0 lacks the check.

**Test.** `NodeIdentityTest.refusesSwitchoverToAnAgentThatCannotOpenTheShard` and `electsNoStandbyWhoseAgentCannotOpenTheShard`, in which a server answers pings like the old agent. `restart` was checked only with the old build itself.
