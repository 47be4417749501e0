# Deferred checks ran when other parts were already prepared

Found by model testers: `history/slow_deferred_check_never_commits`, `history/deferred_check_deadlock_undetected`, `clients/cancel_ignored_in_deferred_check`.

- **Symptoms.** A transaction whose deferred checks took 3 s always got `40001`. A deadlock through such a check was not detected, and a cancel request was ignored.
- **Cause.** The checks ran inside each shard's PREPARE or COMMIT. Recovery took the faster parts for orphans, the wait graph omits prepared parts, and a commit step has no query ID.
- **Fix.** Parts that wrote a table with a deferrable constraint first get the step that locks reservations, which now runs the checks too. A cancel request during that step, or during
  the commit of a single such part, sends ROLLBACK, which an agent ignores once the commit has begun. No message changed.
- **Test.** `DeferredCheckTest`.
- **Cost.** One more round trip to the agents for such a transaction on several shards, and one to PostgreSQL on a single shard.
- **Writing triggers.** On a single shard, a deferrable trigger that writes at first kept the checks inside COMMIT, because SET CONSTRAINTS changed their order. Cancelling the COMMIT itself could end its wait for the standby.
  They now run [in rounds](deferred-trigger-fails-commit.md) before it (`cancelRequestEndsTheWaitBesideADeferredTriggerThatWrites`).
