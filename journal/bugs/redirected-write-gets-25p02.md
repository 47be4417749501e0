# A valid UPDATE got `25P02` beside a cutover

**Found by** a model tester with `bench verify`, once in 271,295 operations (`redirected_write_gets_25p02`).

**Cause.** Validation cancels the slow parts of a rejected write, which aborts their shards' subtransactions. A redirected part was queued behind one on the same backend, and
its error replaced the conflict that repeats the statement.

**Fix.** After a rejection or a cancellation, that error counts as its cause, like `57014`.

**Test.** `StatementStateTest`. No cluster test stages the race.
