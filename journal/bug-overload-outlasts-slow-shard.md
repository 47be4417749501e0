# Overload outlasted a slow shard (K20)

Documented, and reproduced by a model tester: `stress/k20_overload_outlasts_slow_shard`.

- **Cause.** Two batch timeouts make a statement run alone until one execution is fast. That time included the wait for a backend, so the resulting queue kept every execution slow.
- **Fix.** Only the exchange with the backend is timed.
- **Test.** `StatementBatchingTest.fastStatementReturnsToBatchesAlthoughItWaitsForABackend`.
