# An import made restricted tables readable (K19)

**Found by** the manual, and confirmed by a model tester. Case: `operator/import_drops_privileges`.

**Symptom.** A `read_only` user read a table that the source denied to its role.

**Cause.** The dump omitted privileges, and the cluster's default privileges grant each new table to every access level.

**Fix.** Before any row is copied, each table, view, sequence and restricted routine gets the effective privileges of the source's roles, limited by each user's
access level. Later commands apply the objects whose privileges have changed on the source.

**Test.** `ImportSafetyTest.grantsNoMoreThanTheSource`.

**Attempts and costs.** Replaying pg_dump's GRANT statements was rejected: the source's group roles do not exist in the cluster. A user without a role of its
name on the source now needs a GRANT, which `check` says.

A model tester then showed that the fix broke roles with INSERT alone, or on some columns (`import_breaks_insert_only_role`): the cluster's rewritten INSERT needs more.
`check` now lists those privileges as needed changes (`ImportSafetyTest.checkNamesThePrivilegesThatWritesNeed`).
