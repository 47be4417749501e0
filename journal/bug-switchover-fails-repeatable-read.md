# A switchover failed REPEATABLE READ transactions

Found by model testers: `durability/switchover_fails_repeatable_read`, `history/switchover_fails_repeatable_read`.

**Cause.** The drain ignored exported snapshots, and a new cut left out the shard while it had no primary.

**Fix.** A switchover's drain refuses new transaction snapshots, and waits for the existing ones, whose statements it admits. A proxy takes a transaction's cut again
while a shard with a standby refuses it, for up to 10 s of each outage.

**Cost.** A long REPEATABLE READ transaction, such as `pg_dump`, makes a switchover fail after 4 s. New ones pause during any change of primary, even if they
never use that shard. Shards without a standby are still left out at once, so that a dead one delays nobody.

**Test.** `NodeIdentityTest.switchoverFailsNoRepeatableReadTransaction`.
