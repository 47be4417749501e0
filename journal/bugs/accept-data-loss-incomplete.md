# `accept-data-loss` left wrong owners, or could never finish

Known bug K28, and finds of a model tester.

| Case | Cause | Fix |
|---|---|---|
| `operator/accept_data_loss_without_quorum_gives_two_owners` | The disk adopted the moves of the agent's table, which came from the configuration | The agent reads the table from ZooKeeper, or refuses before any change |
| `operator/accept_data_loss_leaves_bucket_without_owner` | Only a bucket's new owner reported its move | The agent also collects every shard's claims, including released ones |
| `operator/accept_data_loss_fails_on_reused_unique_key` | The refill of the claims failed on the duplicate | The current row gets the claim, and a warning names the old one. Deleting it would lose an acknowledged row |
| `operator/accept_data_loss_rejects_attached_shard` | The command took the agent from the configuration | It asks each agent |
| `operator/accept_data_loss_requires_removed_shard` | The members came from an old catalog | Removed shards are left out |
| K28 | A disk without a schema change was refused for good | The missing entries of the DDL log are replayed |

The replay never uses a new shard's fallback, which assumes empty tables. If old rows violate a statement, the command names it and the operator corrects them.
The log omits TRUNCATE, so truncated rows come back, like deleted ones.

The first case ends by starting all nodes without a quorum and reading. The shards now [wait for ZooKeeper](old-disk-serves.md) there, so it needs `node skip-witnesses`.

**Tests.** `DataLossRepairTest`, `OldDiskAfterMoveTest`, `ShardRestartTest`.

## A prepared schema change

A model reviewer's lead, reproduced. It locks the catalog row, and nothing resolves it on a stale disk, so every run of the command ended with a lock timeout. The command now rolls back the prepared transactions
that lock the catalog, and replays the change if another shard has committed it. Rows that the same transaction wrote on that shard are part of the accepted loss.

**Test.** `DataLossRepairTest.acceptsOldDiskWithAPreparedSchemaChange`.

## Overlapping runs

A model reviewer's lead, reproduced. A proxy continues the repair of an interrupted command, and schema changes are replayed without the catalog lock. Two runs therefore replayed the same entry. The log's primary key
rolled the second back, so nothing was applied twice, but the command failed and told the operator to correct healthy rows. By reading, two runs could also drop each other's index builds.

A repair now holds a lock in ZooKeeper, and the next one waits. If that session expires, the runs can overlap as before, without damage.

**Test.** `DataLossRepairTest.overlappingCommandsAllComplete`.
