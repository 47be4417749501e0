# A statement sees a later commit and misses an earlier one (K3)

**Found by** the manual, and confirmed by a model tester. Case: `concurrency/known_k3_later_commit_seen_alone`.

**Symptom.** One client writes shard A and then shard B. A READ COMMITTED query of both shows only the second write.

**Cause.** Shards take their snapshots at different times, and validation reports only commits that span shards or steps.

**Fix.** None yet. Not attempted. Reporting every commit would send almost every scatter to a cut, so the attempt should validate only commits on the
statement's own keys or listing.

**Test.** `InterleavingTest.readSeesNoLaterCommitWithoutTheEarlierOne`, expected to fail.
