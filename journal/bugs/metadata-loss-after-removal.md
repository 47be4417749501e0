# After `shard remove`, a loss of the metadata disks stopped the cluster for good

**Found by** a model tester: `metadata_loss_after_shard_remove`.

**Symptom.** With the first of three shards removed, `up` never completed. With the last one removed, `status` showed a healthy cluster whose statements got `53000`. The runbook predicted errors only for added shards.

**Cause.** The controller derived the lost routing table from the configuration, from which a removal deletes the entry. The shards then got other IDs, and the buckets that had never moved got other owners.

**Fix.** Each controller copies the table to its directory once a second, and the leader creates the lost table from its copy. That also covers added shards. The copy can be outdated, so it gains the configured standbys,
and the election still compares all nodes of a shard. A table that has lost shard IDs does not replace the copy.

The same tester found two more effects of that loss:

| Case | Cause | Fix |
|---|---|---|
| `shard_id_reused_after_metadata_loss`: `backup prune` deleted a live shard's files | A new shard got a removed one's ID | The copy keeps the next ID. Pruning also keeps every ID that a later point has |
| `archiving_ends_after_metadata_loss`: no further point, and no error | The request was only in ZooKeeper | The controllers copy it too, and the paths of the related archives |

**Limit.** If the leading controller's directory is lost too, the configuration is used as before. That is beyond the promised minority of metadata disks, and the runbook names it.

**Tests.** `LostRoutingTableTest`: `controllerRestoresTheTableAndTheBackupRequest`, and `electsAnAddedStandbyThatZooKeeperHasLost` with an outdated copy; `ArchiveTest.pruningKeepsAShardWithTheIdOfARemovedOne`.
