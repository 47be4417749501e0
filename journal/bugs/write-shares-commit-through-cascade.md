# A write shared a commit although it ran triggers or deferred checks

Found by a model tester: `batching/cascade_runs_trigger_in_batch`, `batching/shared_commit_returns_other_clients_error`, `batching/batch_rechecks_not_valid_foreign_key`.

- **Symptoms.** A trigger's handler caught the batch's `lock_timeout` and skipped its write. Clients shared `txid_current()`, or got another's `23503`.
- **Cause.** Only the named table was tested for triggers and deferrable constraints, and a default's function was not examined.
- **Fix.** Such a statement has the flag UNBATCHABLE, which batches, pipelines and shared transactions all respect. The catalog does not say which
  partitions belong to a table, so all count.
- **NOT VALID foreign keys.** PostgreSQL checks an unchanged key in a row that the same transaction wrote. A batched write that gets `23503` now runs again alone.
- **K15.** docs/agent.md said that a batch shares `now()`. The page was wrong, and the code right.
- **Test.** `SharedCommitTest`.
- **Cost.** These writes commit by themselves, including INSERTs into a table with a user's function in a default.
