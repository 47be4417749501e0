# Overload outlasted a slow shard (K20)

Documented, and reproduced by a model tester: `stress/k20_overload_outlasts_slow_shard`.

- **Cause.** Two batch timeouts make a statement run alone until one execution is fast. That time included the wait for a backend, so the resulting queue kept every execution slow.
- **Fix.** Only the exchange with the backend is timed.
- **Test.** `StatementBatchingTest.fastStatementReturnsToBatchesAlthoughItWaitsForABackend`.

**Still open.** The case had passed on a slower host. On 32 idle cores, one run of each commit failed:

| Commit | Operations a second | `53300` in the whole run | 25 to 35 s after the slowness |
|---|--:|--:|---|
| 17a68d9d | 67,692 | 237,133 | A p99 of 12.8 s, and 2,354 errors |
| aff9000b, with the [fixes for full pools](bug-cold-start-rejects-statements.md) | 66,515 | 429 | A p99 of 3.7 s instead of at most 1 s, and no error |

Under 1% of the shard's statements had left their batches, so the first cause is gone. The remaining one was not examined. In a cold start, pages that fell back to cuts halved the throughput for seconds.
