# An exclusion constraint stopped an import for good

**Found by** a model tester (`import_stuck_on_exclusion_constraint`).

**Symptom.** After a backlog of over 20,000 changes, every `import start` and `import cutover` failed with `23P01`.

**Cause.** A round copies its changed rows as they are now, so one can conflict with a row that only a later round replaces. The round was widened only after `23505`.

**Fix.** It is widened after `23P01` too.

A source without tables also failed its cutover, on an empty LOCK (`grantsNoCallThatTheSourceDenies` has none).

**Test.** `ImportSafetyTest.followsARangeThatAnotherRowGivesUpInALaterRound`.
