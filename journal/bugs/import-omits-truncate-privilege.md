# An import omitted the privileges of TRUNCATE and `setval`

**Found by** a model tester, as a lead.

**Symptom.** After the cutover, an `application` user got `42501` for statements that the source allowed. `check` had named nothing.

**Cause.** The import copied only the privileges that the access level has by default.

**Fix.** It also copies TRUNCATE on tables and UPDATE on sequences, as write privileges. REFERENCES and TRIGGER serve only DDL, which such a user cannot run.

**Test.** `ImportSafetyTest.importsThePrivilegesOfTruncateAndSetval`.
