# `restart` ended ZooKeeper's quorum

**Found by** a model tester, on 593509b0. Case: `operator/restart_loses_metadata_quorum`, and a later one's `interrupted_restart_leaves_node_down`.

**Symptom.** With one metadata node down, the command stopped a second one, whose start then waited for the third.

**Cause.** It checked the shards before each stop, but not the ensemble.

**Fix.** It fails unless every metadata node is ready. It also no longer marks a node as stopped, so the supervisor starts it even if the command is killed,
which was one of the tester's leads.

**Test.** `RollingRestartTest.keepsTheQuorumAndHoldsStatementsForASlowAgent`.
