# Workers with LIMIT 2 FOR UPDATE stall each other

Found by a model tester: `queue_load`. It is still open.

**Symptom.** Twelve clients that ran `DELETE … WHERE id IN (SELECT id … ORDER BY … LIMIT 2 FOR UPDATE)` finished about five statements a second, and some took over 20 s. LIMIT 1 and SKIP LOCKED are not affected.

**Likely cause.** The latencies cluster at multiples of the deadlock timeout, so the successive calls of `LimitedLock` probably lock rows in different orders.

**Wrong guess.** That one call holds a row on a later shard while it waits on an earlier one. A test found the later row free.

**Failed attempts.** Each locked one candidate at a time until it had a row, and then the rest together. The figures are single runs of 3 s with twelve clients, on an overloaded host.

| When it did so | Statements with LIMIT 2, and 5 | Longest | Why it was undone |
|---|---|---|---|
| Never | 14, 16 | Over the timeout of 10 s | |
| Always | 37, 63 | 3.5 s | The other rows are locked after the wait. In a [comparison](write-changes-later-rows.md#comparison-with-postgresql) of 112 cases, 24 more acted as if sent after the wait |
| After a candidate was missing | 19, 13 | Over the timeout | No gain |
| After the plan had had a deadlock | 22, 18 | Over the timeout | No gain; the reason is unknown |

**Test.** `WaitingWriteTest.limitedLockHoldsNoSecondRowWhileItWaitsForTheFirst` is expected to fail. One call locks by ascending shard ID, so it holds the second row on an earlier shard while it waits for the first.
The first row's holder needs that row next. The test shows this lock order, but not that it is the only cause of the stall.
