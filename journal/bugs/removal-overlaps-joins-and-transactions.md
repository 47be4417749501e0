# `shard remove` left DDL, transactions or backups stuck

**Found by** a model tester, on 593509b0. Cases: `growth/remove_during_join`, `growth/transaction_outlives_removed_shard`, and K27.

**Symptom.** A shard that was removed while it joined stayed in the catalog, so all DDL failed. A transaction that outlived a removed shard stayed prepared. A
new shard that lost its disk could not be removed, and stopped all restore points.

**Cause.** The join did not check the routing table again. The removal looked only at prepared transactions, and needed a commit on the leaving shard. A restore
point needed every shard of the routing table.

**Fix.** A join reads the routing table under the catalog lock. A removal waits for the write transactions of its shard, and commits without a shard that is
down. Recovery rolls back a transaction that names a removed shard, unless another part has committed. Any change of members drops those that have left the
routing table. Restore points omit a shard that is not a member yet.

**Test.** `InterruptedMembershipTest.joinThatARemovalOvertakesAddsNoMember`, `removalWaitsForAnOpenTransaction` and
`removesALostShardAndRollsBackTheTransactionsThatNameIt`.

**Attempts and costs.** Committing a catalog version in every removal was rejected, because a delayed join cannot tell which versions it has missed. A removal
takes 60 s longer if the shard's agent is silent.
