# Restore points came from a disk that lacked commits

**Found by** a model tester.

**Symptom.** `node accept-data-loss` refused an old disk because of a lost DROP COLUMN. `status` then showed new restore points, and `backup restore` took the last one: 70 of 100 acknowledged rows.
Points were also taken while a restarted shard waited for its witnesses, when nobody knew yet whether its disk was current.

**Cause.** The controller tested only that the disk was not marked stale, and that its last epoch belonged to the running server. The command clears the mark before the repair, and an agent raises the epoch before it asks the witnesses.

**Fix.** `WalSource.checkShard` also fails while the catalog is marked for repair. Once for each session on a server, it asks the agent whether it serves the shard. It uses the load report, which 593509b0 has too.

**Rejected.** A commit mark at activation would prove the check without a request, but an election takes a mark for an acknowledged write.

**Cost.** After a change of the leading controller, or `backup create`, points need each shard's agent to answer once.

**Still open.** After a refused repair, the current disk is refused too, with `53000`. A second `accept-data-loss` serves it with all its rows.
The repair needs an active runtime, whose epoch becomes the witnessed commit counter. It can also commit replayed schema changes with other shards, which store that counter.
Ignoring those counters would weaken the detection of old disks to save one command, so it was not tried.

**Tests.** `OldDiskBackupTest`; `servesTheCurrentDiskAfterARefusedRepair` is expected to fail.
