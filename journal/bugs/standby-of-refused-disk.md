# A standby that had followed a refused disk never rejoined

Seen once by a model fixer, and then reproduced.

**Symptom.** A degraded shard's primary returned with an old disk, and its standby streamed from it. With the current disk back, the standby stayed out until its directory was deleted.

**Cause.** The agent raises the epoch before it checks the disk, so the standby's history had a term that the current disk lacks. No repair overwrites such a disk.

**Fix.** That rule now protects only terms with a commit mark, which every acknowledged write has. Otherwise the standby is rebuilt, because the two terms can share a timeline ID.
Two more effects of a second election of the old disk were read in the code and fixed: its position became the record's minimum, above the current disk's, and the standby made the record look outdated and then won.

**Rejected.** Relying on the `stale` flag alone: a disk that still waits for its witnesses lacks it.

**Limit.** If the record is lost too, the refused standby can win by position. `shard switchover --force` then selects the current disk.

**Test.** `NodeIdentityTest.standbyOfARefusedDiskRejoinsTheCurrentDisk`.
