# A restored cluster does not serve after the loss of all metadata (open)

**Found by** a model tester. Script: `restored_cluster_after_metadata_loss`.

**Symptom.** With the metadata disks and the controllers' directories deleted, every shard stayed `creating`. A cluster that was not restored recovers if its shards never changed. No data is lost.

**Cause.** A restored shard's identity derives from the original's, which only the restore point has. The table that the controller creates from the configuration has other identities.

**Not fixed.** The restore could use the configuration's identities, but that was not tried. It reaches no existing cluster. The configuration also lacks the shard IDs and bucket owners of an original that had
added or removed a shard, so the identity check is what keeps a wrong table out of use. The runbook instead copies the point from the archive again, which keeps the writes since the restore.

**Test.** `RestoreTest.restoredClusterSurvivesTheLossOfAllMetadata`, expected to fail. It also runs that repair.
