# `import abort` dropped the cluster's own columns

**Found by** a model tester, on 593509b0. Case: `operator/import_abort_drops_existing_columns`.

**Symptom.** The cluster already had a type and a trigger function, which the placement file skipped. `abort` dropped both, with every column and trigger that
used them.

**Cause.** It ran all of pg_dump's DROP statements with CASCADE, also those of skipped objects and of objects that the import had not created yet.

**Fix.** Each step records the DROP statement of the object that it creates, in its own transaction. `abort` runs those without CASCADE until none makes
progress, and rolls back if one remains. For an import that 593509b0 began, it keeps the DROP statements whose CREATE is in the recorded script.

**Test.** `ImportSafetyTest.abortDropsOnlyWhatTheImportCreated`.

**Attempts and costs.** Matching pg_dump's DROP lines to its entries was rejected for new imports: the two print a function's arguments differently. `abort` now
refuses while an object of the cluster depends on an imported one, and the slot stays until then.
