# Leads on old disks and attached servers

A model tester read these in the code. The second was found while restoring a lost test.

| Lead | Result | Test |
|---|---|---|
| `accepted_epoch` depends on the clock | Real. With a clock behind the lost epoch, the accepted disk became stale again. A refusal now stores the witnesses' highest epoch on the disk | `DataLossRepairTest.acceptsOldDiskWithAnEarlierClockAndAPreparedPartnerOfARemovedShard` |
| A disk has a schema change whose loss was accepted | Real. After any later DDL both logs ended alike, and the shard served with another schema. The repair now compares all versions of the logs | `DataLossRepairTest.refusesDiskWithASchemaChangeWhoseLossWasAccepted` |
| An old disk has a prepared part whose partner was removed | Already fixed: the part is rolled back, like the disk's other lost commits | The first test |
| `--attach` accepts unlimited WAL retention | Real. The command sets 8 GB, or refuses if the operator has chosen -1 or has slots that a limit could invalidate | `LifecycleTest.attachesServerUnderAnyNameOnceItsRolesAndWalRetentionAreSuitable` |
| `--attach` accepts a role with a configured user's name | Real. The agent's CREATE ROLE would fail at every activation. It is refused, as are the four unsafe parameters of the configuration file | The same |
| COPY waits up to 10 s when its ID server fails | The [recorded cost](identity-values-decrease.md) of increasing IDs; nothing is lost. Letting the other server jump ahead would use up its reserve for an outage of ZooKeeper | `IdServerRestartTest` |
| A move's target returns with a disk from the middle of the copy, after the source has released | Read, and fixed without a reproduction. The batches make no mark, so the disk served its other buckets and could never activate the moved ones. The target now makes a mark before it confirms them, which adds two flushes to the write hold | `ImportConfirmationTest` |
| A deposed controller stores an old restore point under the newest time | Did not repeat in 12 pauses of the leader directly after a shard's restore point, each until its successor had stored three points. A point takes its time before its last reads from ZooKeeper, which fail after a loss of the leadership | |
| An ID server waits for witnesses at their old IP addresses | The [recorded cost](id-order-after-replacement.md): the old process may still run there. `status` names them, and `node skip-witnesses` ends the wait | `IdServerIdentityTest` |
| The agent ignores the warning of a cancelled wait for the standbys | Wrong: `ResponseDecoder` ends the epoch on it | |
