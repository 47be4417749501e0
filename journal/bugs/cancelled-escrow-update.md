# A cancelled escrow UPDATE kept its locks

Found by a model tester: `stress/cancelled_escrow_update_locks_row_forever`.

- **Symptom.** After `57014` the transaction stayed open on the shard until the agent restarted.
- **Cause.** The request was not marked as running during the agent's own SAVEPOINT, so it was answered at once. The ROLLBACK found the backend busy and threw.
- **Fix.** The request counts as running. A cancellation from that time applies to the next exchange. An exception in a rollback restarts the
  shard's runtime. A statement also fails with `40001` if a cancel request has hit its transaction's BEGIN; that was found by reading, and has no test.
- **Test.** `EscrowTest.cancellationDuringTheAgentsSavepointReleasesTheLocks`.
