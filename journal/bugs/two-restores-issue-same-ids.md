# Two restores issued equal IDs (K4)

**Found by** the manual, and confirmed by a model tester. Case: `operator/two_restores_issue_same_ids`.

**Symptom.** Two clusters from one archive got the same ID server numbers, and issued hundreds of equal IDs in 10 s. Numbers also wrapped around to the
original's.

**Cause.** The numbers depended only on the archive's configuration.

**Fix.** A restore records its numbers in the archive, and avoids those of the original, of its predecessors and of earlier restores. If too few of the 8 are
left it refuses, until `--reuse-id-numbers` confirms that the other clusters have stopped.

**Test.** `RestoreTest.secondRestoreIsRefusedWithoutFreeIdNumbers`. **Cost.** Repeated restore drills need the option.

## Copies and several archives

A restore from a copy saw what it would see if it were the only one, so two of them chose the same numbers.

| Option | Verdict |
|---|---|
| A random choice, or a hash of the host | Five numbers are free for three servers, so any two choices overlap |
| A random cluster tag in the ID | The 63 bits are used, and stored IDs fix the layout |
| Share the claims among the directories that the host reaches | The first fix. It was silent where it reached none |
| One directory holds the claims, and a restore that cannot reach it refuses | Chosen |

That directory is the cluster's current archive. It records its path and the inode of a subdirectory, so a copy is recognized even at the same path, and a renamed archive is not.
A new archive takes the claims over, also from ZooKeeper if the old one is gone, and leaves its path in the old one.

**Regression.** A model tester rotated an archive by renaming it, and both counted as current (35,300 equal IDs in 8 s). A later archive at the recorded path now takes precedence.

**Tests.** `RestoreTest`: `renamedArchiveSharesTheClaimsOfTheNewOneAtItsPath`, `restoresFromReachableArchivesAndCopiesShareTheirClaims`, `restoreNeedsConfirmationWithoutTheCurrentArchive` and `newArchiveKeepsTheClaimsOfADeletedOne`.

**Costs.** A restore from an off-site copy after the loss of the archive needs `--reuse-id-numbers`, as does one on a file system without stable inode numbers. A restore from a copy writes empty files into the current archive.

## Added ID servers

A model tester read that a server which is added to a restored cluster was not checked. Reproduced: the third one got the original's number 0. Its number was not recorded for later restores either,
and an original that had stopped archiving gave a restore's number to its own new server.

A server without a ceiling now asks a controller, which claims the number in the current archives of the cluster and of its originals. A restore leaves their paths in each controller's directory.
The operator can confirm a refused number with a file in the server's directory, which the restore writes for its own servers. Every server also writes it with its first lease:
without that, a model tester stopped all ID servers by deleting a stopped archive and then the metadata disks.

**Tests.** `AddedIdServerTest.addedServersAvoidTheNumbersOfRelatedClusters` and `RestoreTest.addedIdServerWaitsWhileARestoreHasItsNumber`.

**Cost.** Adding an ID server to a cluster that has ever archived or was restored needs a controller and those archives, or the confirmation.

## Still open, and why

| Case | Why no check can see it |
|---|---|
| A cluster that 593509b0 restored (a model tester saw 771 equal IDs in 8 s), or two copies of its archive | That release recorded nothing. Refusing all its archives would break their ordinary restore, so the changelog has an upgrade step |
| Two block-level clones of the archive's volume | Each has the original's inode |
| The cluster started a new archive while the old one was unreachable | The old one cannot be marked, and its claims since the last round are unknown. Refusing would stop every cluster that deletes an archive before it starts the next |

`RestoreTest.restoresFromTwoCopiesOfAnOldArchiveHaveDifferentIdNumbers` is expected to fail.
