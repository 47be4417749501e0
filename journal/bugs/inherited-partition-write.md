# After an agent's restart, a write to a partition was invisible through its parent

Found by a model tester: `history/partition_write_invisible_after_agent_restart`.

- **Cause.** The fence of an inherited prepared transaction has the tables that it has locked, and a write to a partition need not lock the parent.
  The first guess, that the filter on AccessShareLock hid that lock, was wrong: only a backend's first write takes it.
- **Fix.** The fence includes each locked table's ancestors.
- **Test.** `ShardRestartTest.inheritedWriteToPartitionFencesItsAncestors`.

Since a commit waits for `COMMIT PREPARED` on every shard, the case no longer reaches its check: its COMMIT gets `08007` while one agent is paused. It passed before that change.
