# An attached shard kept its old time zone

**Found by** a model tester, on 593509b0 (`attached_shard_keeps_old_time_zone`).

**Symptom.** After `timezone` changed in the configuration, equal INSERTs stored instants 9 h apart, depending on the shard.

**Cause.** `shard add --attach` stored the session defaults once. A rolling restart also gave managed shards different defaults while it ran.

**Fix.** An agent stores them in the database at each activation. `restart` refuses a configuration that changes one.

**Test.** `ServerDefaultsTest.changedTimeZoneReachesEveryShardAtOnce`.

**Attempts and costs.** Such a change now needs a full stop. Sending all 22 defaults with each session would avoid that, but was not built: internal statements
share the backends, and each switch would discard their plans.
