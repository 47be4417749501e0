# `pg_restore --jobs` omits a global index (open)

**Found by** a model tester (`parallel_restore_loses_global_index`).

**Symptom.** CREATE INDEX got `0A000`, and `pg_restore` exited with 1. The rows were complete, and the index was missing.

**Cause.** A global index needs its table's primary key, which identifies its entries. The dump records no such dependency, so a parallel restore can create the index first.

**Not fixed.** No change was tried. The index could stay pending until the key exists, which needs a new catalog state. Or `pg_depend` could show the dependency, which changes a system relation that ORMs read too.
Restore with one job, or run the failed statement again afterwards.

**Tests.** `SchemaExportTest.parallelRestoreKeepsAGlobalIndex` and `OpenDifferencesTest.restoreCreatesAGlobalIndexBeforeThePrimaryKey`, both expected to fail.
