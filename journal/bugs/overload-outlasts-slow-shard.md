# Overload outlasted a slow shard (K20)

Documented, and reproduced by a model tester: `stress/k20_overload_outlasts_slow_shard`.

- **Cause.** Two batch timeouts make a statement run alone until one execution is fast. That time included the wait for a backend, so the resulting queue kept every execution slow.
- **Fix.** Only the exchange with the backend is timed.
- **Test.** `StatementBatchingTest.fastStatementReturnsToBatchesAlthoughItWaitsForABackend`.

## The second cause

The case then passed on a slower host, but failed on 32 idle cores, although under 1% of the shard's statements had left their batches.

- **Symptom.** While the backlog lasted, a third of the merchant pages read a cut, and throughput stayed below the offered rate for 10 s.
- **Cause.** A written row is applied to a cached page only if no other write of that row ended while it was in progress. `RecentWrites` remembered 512 writes, about 130 ms, and treated an older statement as a conflict.
  In a backlog every write is older, so each one invalidated its listing. The busy listings were never current, their refreshes showed commits from after the page's arrival, and the pages fell back to cuts, which sustained the backlog.
- **Fix.** It remembers 16,384 writes, as many as a shard can have pending, indexed by partition. That costs about 3 MB for each shard.
- **Test.** `RecentWritesTest.writeThatWaitedInAFullQueueConflictsOnlyWithItsOwnRow`. The case needs an idle host, and is not part of CI.
- **Wrong guesses.** Lapsed leases, and `CutHints` keeping pages on cuts: counters for each reason showed no lapse, and a page consults no hint. A quadratic `CompletableFuture.allOf` took a fifth of the event loop, but only while the cuts lasted.

| Commit | Operations a second | `53300` in the whole run | Median p99, 25 to 35 s after the slowness; the limit is 1 s |
|---|--:|--:|---|
| 17a68d9d | 67,692 | 237,133 | 12.8 s, and 2,354 errors |
| aff9000b, with the [fixes for full pools](cold-start-rejects-statements.md) | 66,515 | 429 | 3.7 s |
| With this fix | 58,868; 70,763; 48,968 | 89; 2,339; 4,914 | 16 ms; 303 ms; 9 ms |
| With this fix | 69,947 | 0 | **1,167 ms**, and falling |

In the failed run the p99 had reached 2.2 s before the slowness began. A sampled run that also fell behind from its start had both threads of the load generator at 96%, one with a backlog and one without, while the busier agent's event loop waited for input in a third of its samples.
So the case's generator probably limits such runs, but that was not proved. In the sampled runs, all `53300` came at the end of the slowness itself, when the shard's queue had stood for 3 s.
