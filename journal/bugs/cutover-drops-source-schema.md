# A cutover dropped an imported schema named `import_progress`

**Found by** a model tester, from the code.

**Symptom.** `import check`, `start` and `cutover` succeeded, and the tables of that schema were missing from the cluster. The source still had them.

**Cause.** The import keeps its steps in a schema of that name, accepts schemas that exist already, and ended with `DROP SCHEMA … CASCADE`.

**Fix.** It drops its table, and the schema only if that is then empty. `check` names a source table with the step table's name.

**Tests.** `ImportSafetyTest.cutoverKeepsASourceSchemaWithTheNameOfTheStepSchema` and `checkNamesASourceTableWithTheNameOfTheStepTable`.
