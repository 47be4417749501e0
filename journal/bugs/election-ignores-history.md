# An election compared WAL positions of different terms

Found by a model tester: `durability/diverged_old_disk_wins_election`, `durability/metadata_loss_elects_stale_node`, and the leads on
`metadata force-start` and on a standby with another shard's disk.

**Symptom.** After a restart of all nodes, the old disk of a deposed primary won because it had more WAL, and the current disk was rewound. After
the loss of ZooKeeper's data, the configured primary was the only member, with the same result.

**Cause.** `Candidates` compared bare LSNs, and trusted a record that it had just created. The agent of the elected node read only its own counters.

**Fix.** `kiloshard.epochs` already has the start time of every server that an agent has activated, and that row is replicated before any
acknowledged write. The controller reads it as the disk's history, compares histories first, and stores the last served primary in its record. A missing
record, or a disk with a later history than the record, makes all nodes members. No repair overwrites a disk with a primary that the current one lacks, or
with another shard's identity. An agent checks a restarted or promoted server against the ZooKeeper records of all the shard's agents.

**Rejected.** Timeline IDs: SQL shows a standby's only as of its last restart point, and two promotions can choose the same one. The highest epoch: a
deposed primary commits epochs locally. A term written by the controller would have needed a migration, and existing disks would lack it.

**Costs.** A new shard needs all its standbys for its first election. After `switchover --force`, a node that had served a later term must be deleted by hand.

**Tests.** `NodeIdentityTest`, `FailoverSimulationTest`. The latter found its defect `FINAL_REPLAY_NOT_REPORTED` in 6 of 6,000 seeds before and in 3
after, none of them among its 1,200, so it now has a directed scenario for it too.
