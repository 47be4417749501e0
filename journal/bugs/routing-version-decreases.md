# Running nodes ignored the routing table after a loss of metadata

Found by a model tester: `failover_ignored_after_force_start`.

**Symptom.** After `metadata force-start` from a lagging member, the next failover left its shard down.

**Cause.** The stored version had decreased, and every node drops a table that is not newer than its own.

**Fix.** A node whose watch sees a lower version, or its own version with other content, writes its table back under the next version. That also restores shards and standbys that the lost log had added.
A replication record that is behind the published term drops its roles and continues from that term, or its next primary would not be published.

**Rejected.** A generation in the version: all nodes would adopt the old table, and stop serving the primaries and shards that it lacks.

**Cost.** To create a cluster again with the same secret, every old process must have stopped.

**Tests.** `MetadataStoreTest.notifiesWatcherOfEachNewRoutingVersionAndRestoresALostOne`, `FailureDetectionTest.publishesTheNextPrimaryAfterTheRecordHasLostPublishedTerms`.

## An added standby after the loss of all metadata

A model reviewer's lead, reproduced. The new table lacked the standby, so its shard stayed in state `creating`, and `remove-standby` reported that no controller was available. Nothing was deleted.
`add-standby` repaired it, but never returned if the node was then elected.

The first table now has every configured standby of its shards, and `add-standby` also ends when the node is the primary. A new cluster therefore waits for a standby with `added: true` too.

**Tests.** `LostRoutingTableTest.electsAnAddedStandbyThatZooKeeperHasLost` and `FailoverTest.addStandbyReturnsIfItsNodeIsPromotedBetweenTwoPolls`.
