# A loss of the metadata disks brought back a removed standby

**Found by** a model tester, as a lead.

**Symptom.** A controller that had been down during `shard remove-standby` led after the loss. The shard listed the standby again, and an election waited for it. `remove-standby` did not know its name.

**Cause.** The leader creates the routing table from its copy, and only added the configured standbys to it.

**Fix.** It reads its configuration file again, and omits the standbys that the file lacks. The configuration from its start could precede an `add-standby`, so an unreadable file omits nothing.
`remove-standby` accepts a node that only the routing table has.

**Limits.** The copy's primary always stays, since a file that was not installed on this host must not exclude the only copy of some writes. The shard then waits, and the runbook has the two commands.
A removed standby whose entry is still in the file returns too, because it looks like an added one.

**Wrong guess.** Controllers that kept running with the earlier configuration did not bring it back. Running nodes write their own table back.

**Tests.** `LostRoutingTableTest.outdatedCopyRestoresNoRemovedStandby` and `removesAFormerPrimaryThatOnlyAnOutdatedCopyHas`.
