# `pg_restore --jobs` omitted a global index

**Found by** a model tester (`parallel_restore_loses_global_index`).

**Symptom.** CREATE INDEX got `0A000`, and `pg_restore` exited with 1. The rows were complete, and the index was missing.

**Cause.** A global index needs its table's primary key, which identifies its entries. The dump records no such dependency, so a parallel restore can create the index first.

**Fix.** `SchemaExports` recognizes `pg_dump`'s query of `pg_depend`, and adds a row from each global index to its table's primary key. The archive stores that dependency, and `pg_restore` obeys it.
An archive from an earlier release lacks it; restore that with one job.

**Rejected.** Keeping the index pending until the key exists needs a new catalog state. Showing the dependency to every reader of `pg_depend` would mislead ORMs.

**Test.** `SchemaExportTest.parallelRestoreKeepsAGlobalIndex`.
