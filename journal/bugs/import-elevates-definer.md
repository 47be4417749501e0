# An import gave a SECURITY DEFINER function more privileges

**Found by** a model tester, on 9c1a6f2f. Script: `import_widens_privileges`.

**Symptom.** A function whose owner could not read a table on the source read it in the cluster.

**Cause.** One role owns every object of the cluster.

**Fix.** `import check` and `start` refuse such a function if its owner lacks SELECT, INSERT, UPDATE or DELETE on an imported table. Keeping the owner would need roles that the cluster does not have.

**Test.** `ImportSafetyTest.checkNamesADefinerThatWouldGainPrivileges`.
