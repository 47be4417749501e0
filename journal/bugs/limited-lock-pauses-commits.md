# A queue's UPDATE pauses the commits on its table (open)

**Found by** a model developer (`job_queue`), and in a second form by a model tester (`lease_load`).

**Symptom.** Twelve workers ran `UPDATE … WHERE id = (SELECT id … ORDER BY … LIMIT 1 FOR UPDATE)`, where `id` alone is no unique key. All commits on the table paused for up to 5 s, and some got `53300`. One statement took 34 s.
With a unique `id` and `SET position = (SELECT max(position) + 1 …)`, 5 of 111 statements of two workers got `40001`, and some of eight workers exceeded a timeout of 15 s. No answer was wrong. Commit 0d72f64d has both forms.

**Cause** of the first form, by reading. The UPDATE can write other rows than the subquery has locked, so a wait rejects the attempt. The next one holds a cut across its lock, for up to `ReadPlan.heldWriteMillis`.
That lock waits for another worker, whose commit waits for the cut. The second form was not analysed.

**No fix was tried.** Comparing the whole key avoids the first form, and `position + 30` avoided the second.

**No test.** The pause ends by a timeout that depends on the duration of earlier attempts, so an expected failure could pass by chance.
