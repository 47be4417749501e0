# Two restores issued equal IDs (K4)

**Found by** the manual, and confirmed by a model tester. Case: `operator/two_restores_issue_same_ids`.

**Symptom.** Two clusters from one archive got the same ID server numbers, and issued hundreds of equal IDs in 10 s. Numbers also wrapped around to the
original's.

**Cause.** The numbers depended only on the archive's configuration.

**Fix.** A restore records its numbers in the archive, and avoids those of the original, of its predecessors and of earlier restores. If too few of the 8 are
left it refuses, until `--reuse-id-numbers` confirms that the other clusters have stopped. The original's archiver copies these records to ZooKeeper, and an ID server
with a claimed number gets no first lease.

An archive also lists the directories in which its cluster has archived. A restore reads and writes the claims in each one that it can reach, so two archives
of one cluster, or an archive and its copies, share them.

**Test.** `RestoreTest.secondRestoreIsRefusedWithoutFreeIdNumbers`, `addedIdServerWaitsWhileARestoreHasItsNumber` and
`restoresFromReachableArchivesAndCopiesShareTheirClaims`.

**Costs.** Repeated restore drills need the option. A restore from a copy writes empty files into the directory that was copied.

**Still open, and why.** Take two copies whose restores reach no common directory (`RestoreTest.restoresFromTwoCopiesHaveDifferentIdNumbers`, expected to fail).
Each restore sees exactly what it would see if it were the only one, so it must succeed, and its choice cannot depend on the other's.

| Option | Verdict |
|---|---|
| A deterministic choice | Both choose the same numbers |
| A random choice, or a hash of the host | Five numbers are free for three servers, so any two choices overlap. No choice from a finite set can exclude that |
| A random cluster tag in the ID | The 63 bits are used, and stored IDs fix the layout. A tag would only make equal IDs less likely |
| Refuse every restore that cannot reach the original directory | That is the restore after a disaster. The operator would confirm it each time, without being safer |

Only the operator knows both clusters, and `first_id_server_number` states that knowledge. Two further cases could be narrowed, but are not: a restored cluster's
archive does not list its original's directories, and an original reads the claims only of the directory in which it now archives.

A model tester showed the same for a cluster that 593509b0 restored: 771 equal IDs in 8 s beside a new restore of its archive. That release left no record in the archive, and the restored cluster does not
know the archive's path. Refusing every archive of that release would break its ordinary restore, so the changelog has an upgrade step instead.
