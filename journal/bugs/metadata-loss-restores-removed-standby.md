# A loss of the metadata disks brought back a removed standby (open)

**Found by** a model tester, as a lead.

**Symptom.** A controller that had been down during `shard remove-standby` led after the loss. The shard listed the standby again, and an election waited for it. `remove-standby` did not know its name.

**Cause.** The leader creates the routing table from its copy, and only added the configured standbys to it.

**Repair.** `remove-standby` accepts a node that only the routing table has. The runbook has the two commands that end the wait.

**Failed attempt.** The leader omitted the standbys that its configuration file lacked. A model tester showed that the file can be the outdated one: an agent had promoted an added standby while the controllers were down,
and the leader then omitted the only node with the last writes (`metadata_loss_drops_current_primary`). A copy with a node and a file without it look the same in both cases, so the change was undone. Waiting for a node loses nothing.

**Wrong guess.** Controllers that kept running with the earlier configuration did not bring it back. Running nodes write their own table back.

**Tests.** In `LostRoutingTableTest`, `outdatedCopyRestoresNoRemovedStandby` is expected to fail. `removesAFormerPrimaryThatOnlyAnOutdatedCopyHas` shows the repair, and `keepsAStandbyThatTheConfigurationOfTheControllersLacks` the attempt's bug.
