# A cascade into a table with a global index restarted its move

**Found by** a model fixer, by reading.

**Symptom.** One `ON DELETE CASCADE` from a reference table during the copy failed the checksum of the index's outbox. Steady cascades never let the move finish.

**Cause.** The action also runs on the target's copy, where the index's trigger adds outbox records that the source lacks.

**Fix.** `CopyVerifier` does not compare the outbox of a table that such an action can change. An additional record only makes the feed read a row again.

**Test.** `UserExpressionMoveTest.followsACascadeIntoATableWithAGlobalIndex`.

**Attempts and costs.** Suppressing the trigger for foreign rows would need an ownership lookup in every write. These outboxes are checked only by the row counts of their changes.
