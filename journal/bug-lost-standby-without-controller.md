# A lost standby stops its shard while no controller runs

Open. A model tester listed it as contradiction C10, next to C3 and C12.

**C10.** With all controllers down, clients see nothing until a node of a replicated shard also stops. Commits then wait for the standby, which only a
compare-and-set in ZooKeeper may release, and only a controller does that. No write is lost. A fix would run the replicator in the agents too, and was not tried.
`NodeIdentityTest.commitsAfterTheLossOfAStandbyWhileNoControllerRuns` shows it.

**C3** is no bug: the 60 s for COPY and DDL end when the proxy misses its heartbeats. `InterruptedCommitTest.rollsBackPreparedSchemaChangeOfPausedProxy` checks the bound of 5 s.

**C12** is fixed: read validation tolerated clock rates that differ by 3%, and now tolerates the 10% of the leases. `ReadScopeTest` checks it.
