# `pg_restore --jobs` omits global indexes (open)

**Found by** a model tester (`parallel_restore_loses_global_index`).

**Symptom.** With three jobs, each global index got `0A000`, and `pg_restore` exited with 1. The rows were complete. One job restores the indexes.

**Cause.** A dump records no dependency of an index on the primary key, so the index can come first. `GlobalIndexRules` requires that key.

**No fix was tried.**

**Test.** `OpenDifferencesTest.restoreCreatesAGlobalIndexBeforeThePrimaryKey` is expected to fail.
