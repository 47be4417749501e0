# An added shard got no standby beside an attached server

**Found by** a model tester, by reading the code.

**Symptom.** In a local cluster with standbys and one attached server, `shard add` created a shard without a standby.

**Cause.** It takes the lowest standby count of all shards, and an attached server has none that the cluster manages.

**Fix.** Attached servers do not count.

**Test.** `AddedShardStandbyTest`.
