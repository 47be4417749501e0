# An application user could change what `import abort` runs

**Found by** a model tester. Script: `import_steps_writable_by_application`.

**Symptom.** The user wrote a GRANT into `import_progress.steps`, and `import abort` ran it as the migration user. With narrower default privileges, `import start` failed with `42501` instead.

**Cause.** The table had the cluster's default privileges, through which the import's own user reached it.

**Fix.** The transaction that creates it revokes every grantee's privileges, and grants them to the import's user alone. An import that an earlier build began keeps the old ones.

**Test.** `ImportSafetyTest.onlyTheImportCanUseItsStepTable`.
