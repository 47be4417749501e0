# A lost standby stopped its shard while no controller ran

A model tester listed it as contradiction C10, next to C3 and C12.

**C10.** Commits waited for a stopped or restarted standby, which only a compare-and-set in ZooKeeper may release, and only a controller did that. The agents now elect one of themselves,
which runs the same `ReplicationManager` while the controllers' election is empty. The simulation already has two leaders at once. Letting a restarted standby keep its name was rejected:
its disk may be old, and it would not cover a stopped one. Without ZooKeeper the shard must still wait, since its primary cannot know whether the standby was promoted.

`NodeIdentityTest.survivesTheLossOfEachNodeWhileNoControllerRuns` checks it, and `ControllerOutageTest` the bound of 3 s once the agent has taken over. Two tests of the former stopped the controllers to freeze the roles, and now stop ZooKeeper.

**C3** is no bug: the 60 s for COPY and DDL end when the proxy misses its heartbeats. `InterruptedCommitTest.rollsBackPreparedSchemaChangeOfPausedProxy` checks the bound of 5 s.

**C12** is fixed: read validation tolerated clock rates that differ by 3%, and now tolerates the 10% of the leases. `ReadScopeTest` checks it.
