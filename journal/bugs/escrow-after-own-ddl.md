# An escrow change was applied after the transaction's own DDL

Found by a model tester: `concurrency/escrow_reservation_applied_after_own_ddl`.

- **Symptom.** A decrement followed `ALTER … USING n * 10`, or hit the new row after TRUNCATE and INSERT.
- **Cause.** DDL has an empty footprint, so it reached no reservation.
- **Fix.** DDL applies all reservations of its transaction first, and the transaction makes no further ones.
- **Test.** `EscrowTest.incrementsAndSchemaChangesOfOneTransactionApplyInOrder`.
