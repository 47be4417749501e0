# A locking cursor did not wait for escrow reservations

Found by a model tester: `clients/cursor_locks_reserved_escrow_row`.

- **Symptom.** FETCH locked a row and returned its old value, although another transaction had decremented it since DECLARE.
- **Cause.** Only the statement waited for reservations, but a cursor locks its rows as they are fetched.
- **Fix.** Each fetch waits as its statement did.
- **Test.** `EscrowTest.fetchOfALockingCursorWaitsForReservations`.
