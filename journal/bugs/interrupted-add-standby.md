# An interrupted `shard add-standby` stopped the primary, or could not be repeated

Found by a model tester: `operator/failed_add_standby_stops_primary`, `operator/repeated_add_standby_never_ends`.

**Cause.** The launcher starts a node in recovery if the file has a standby, and the controller promoted it only if the routing table had one. The repeated command did not start the node.

**Fix.** An agent that finds its node fenced in recovery marks the shard as replicated. It does not do so for a shard that is being created, since after a loss of
ZooKeeper's data the configured standby may have later writes; a server in recovery therefore cannot finish that state. The command starts a configured local node.

**Rejected.** Starting a disk that has never had a standby as a primary: an old copy looks the same.

**Test.** `FailoverTest.restartsPrimaryAndRepeatsTheCommandAfterAnInterruptedAddStandby`.
