# ALTER SEQUENCE restarted every move

**Found by** a model tester, as a lead: bucket 0 moved slowly beside ALTER SEQUENCE RESTART.

**Symptom.** Each such statement discarded the copied rows. A move that took longer than their interval ended only when [DDL began to wait](steady-ddl-starves-move.md), after 5 minutes.

**Cause.** It had the same `ChangeKind` as the replacement of a function.

**Fix.** It preserves the copied rows. `SequenceCopier` already copies all positions again after any schema change.

**Test.** `SchemaChangeDuringMoveTest.attemptOutlastsChangesThatPreserveItsRows`.
