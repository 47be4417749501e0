# A switchover failed REPEATABLE READ transactions

Found by model testers: `durability/switchover_fails_repeatable_read`, `history/switchover_fails_repeatable_read`.

**Cause.** The drain ignored exported snapshots, and a new cut left out the shard while it had no primary.

**Fix.** A drain refuses new transaction snapshots, and waits for the existing ones, whose statements it admits. A proxy takes a transaction's cut again
while a shard with a standby, or one that `restart` has announced, refuses it, for up to 10 s of each outage.

**Cost.** A long REPEATABLE READ transaction, such as `pg_dump`, makes a switchover fail after 4 s. New ones pause during any change of primary, even if they
never use that shard. Other shards without a standby are still left out at once, so that a dead one delays nobody.

**Also.** A rolling upgrade on a loaded host showed that a switchover back was refused if the restarted agent had not answered a ping yet. That error is now retried.

**Tests.** `NodeIdentityTest.switchoverFailsNoRepeatableReadTransaction` and `switchoverWaitsForTheAgentOfItsTarget`.
