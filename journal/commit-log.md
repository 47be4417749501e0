# One commit log for all shards of an agent

## Problem

Before each acknowledgement, the agent flushes the shard's commit counter and last 256 transaction IDs, so that it [detects an old disk](bugs/old-disk-serves.md).
Each shard opened, wrote, flushed and closed its own file, on its own thread. With 32 shards, those threads used 0.18 s of CPU time a second and waited for a CPU for 6.2 s, in 4,600 time slices.

## Options

| Option | Verdict |
|---|---|
| One file with two slots for each shard | Not built. A group still writes a block for each shard |
| One log for each event loop | Not built. It has more flushes, and a changed loop count would have to move the entries |
| **One log for each agent, with increments** | Chosen. A group is one block, written with `O_DSYNC` |
| Flush during the WAL flush, or before it | After a power loss, a healthy disk without an unacknowledged commit would look old |

Records start at block boundaries, so a torn one damages no other. The log alternates between two files of 4 MB, each of which begins with a checkpoint.
A failed write continues with a checkpoint in the other file. The wait for ZooKeeper after an idle period became a future, since it would otherwise block all shards.

The first version let the files grow by appending. On a full disk that write failed, and the commit was acknowledged without a record: after a crash of all nodes, a shard
served a disk that lacked it. The per-shard files had not had this fault, because they were overwritten in place. Both files are now filled with zeros at the first checkpoint,
and a record that does not fit into its file becomes a checkpoint in the other. `bench verify` cannot find this, because its `full_disk` fault also fails writes inside a file.

## Result

A prototype without the transaction IDs gained 9% ±4 on a transactional mix with 8 shards on 4 cores, and the agent fell from 174 to 136 µs per operation.
On 64 shards, `checkout` showed no gain while [cuts](busy-listing-cuts.md) limited it: 13,458, 13,115 and 15,547 ops/s, where earlier runs without the log had 14,400.
