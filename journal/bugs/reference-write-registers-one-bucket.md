# A reference write registered too few buckets

Found by a model tester. Cases: `concurrency/reference_cascade_lost_in_cutover_under_load`, `concurrency/reference_cascade_misses_bucket_moved_between_copies`,
`concurrency/reference_cascade_lost_in_move_from_home_shard`, `concurrency/reference_write_invisible_after_home_bucket_move`.

**Symptom.** A move brought back rows that an acknowledged `ON DELETE CASCADE` had deleted. Once bucket 0 had left the first member, a third of the reads on the home shard
missed an acknowledged reference write.

**Cause.** The write on the home copy named only bucket 0, which became its fence and its registration at the bucket gate. The other copies registered nothing until the home
copy had finished, so a cutover could fall between the two. On the first member, the membership lock hid both faults.

**Fix.** `ReferenceCopies.lockMembership` takes its ROW EXCLUSIVE lock on every member. A request without buckets registers all of them, before the first row changes.
Locks of reference rows use the same method.

**Failed attempt.** With the session's own settings on that lock, the copies set `kiloshard.applies_copy` in the middle of the transaction. The pool then withheld those backends from
all sessions without that parameter, so each write opened a new one, and reads timed out in the queue. The lock now has the copy's settings, and the pool ignores internal parameters.

**Cost.** One more parallel round trip for each reference write, or group of them.

**Test.** `OpenTransactionMoveTest`.
