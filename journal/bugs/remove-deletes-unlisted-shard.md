# `shard remove` erased a shard that ZooKeeper had lost

**Found by** a model tester, on 023f7ff3. The fix for interrupted removals caused it; 593509b0 is not affected.

**Symptom.** After a loss of all metadata disks, `shard add` advised `shard remove` for an added shard, which erased its only disk.

**Cause.** Both commands took absence from the routing table as proof of a finished removal.

**Fix.** `MembershipCheck` compares the table with the members in a serving shard's catalog. Both commands refuse if it lacks one, which also keeps a new shard
from reusing that ID.

**Test.** `LostRoutingTableTest`.

**Attempts and costs.** A controller now [keeps a copy of the table](metadata-loss-after-removal.md). Without that, no command puts the lost shard back. That would be a new feature, for a fault beyond the promised minority of metadata
disks, and the table would also need the IDs of all removed shards.
