# A repeated `import start` copied rows twice

**Found by** a model tester, on 593509b0. Case: `operator/import_start_repeated_copies_rows_twice`.

**Symptom.** After a table had grown, every `start` failed with `23505`, or stored rows twice.

**Cause.** Each run counted the pages again, and copied new ranges whose rows the follower had already applied.

**Fix.** A step records the end of the copy before the follower first runs.

**Test.** `ImportSafetyTest.repeatedStartCopiesNoRowTwice`.
