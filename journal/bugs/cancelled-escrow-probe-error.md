# A cancelled escrow UPDATE reported a division by zero

**Found by** a model tester, on 9c1a6f2f. Script: `cancelled_escrow_update_divides_by_zero`.

**Symptom.** Under a short `statement_timeout`, almost half of the cancelled updates of an absent row got `22012` instead of `57014`.

**Cause.** The query that loads the row fails on purpose if it finds none. After a cancellation, that error was passed on.

**Fix.** The statement gets the cancellation's error.

**Test.** `EscrowTest.cancelledUpdateOfAnAbsentRowReportsTheCancellation`, which depends on a race and so makes 600 attempts.
