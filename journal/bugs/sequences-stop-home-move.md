# Bucket 0 never moved with thousands of sequences

**Found by** a model tester, as a lead.

**Symptom.** With 2,000 sequences, every cutover exceeded the write hold of 900 ms, so the home shard could not be removed.

**Cause.** Within the hold, one UNION ALL over all sequences was planned, and each was set on the target.

**Fix.** `SequenceCopier` copies the positions before the hold. Within it, prepared statements read them again, and only the changed ones are set. Any schema change makes it set all.

**Test.** `InterruptedMembershipTest.homeBucketMovesWithThousandsOfSequences`.

**Costs.** The hold still reads every sequence. `pg_sequence_last_value` would be faster, but returns NULL after `setval(…, false)`.
