# A removed server kept its WAL for the archive

**Found by** a model tester, as a lead.

**Symptom.** After `shard remove`, an attached server kept the slot `kiloshard_backup`, and with it WAL up to `max_slot_wal_keep_size`. `backup stop` no longer reached it.

**Cause.** The archiver only closed its session.

**Fix.** The removal drops the slot before it changes the routing table. The archiver drops it again when it sees that change, since a round can have created it in between.
A server that cannot be reached keeps its slot. On such a server, or one that was removed earlier, run `SELECT pg_drop_replication_slot('kiloshard_backup')`.

**Test.** `LifecycleTest.attachesServerUnderAnyNameOnceItsRolesAndWalRetentionAreSuitable`.
