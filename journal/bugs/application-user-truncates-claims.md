# A client could change the claim tables

**Found by** a model tester, on 593509b0. Cases: `clients/application_user_truncates_claims`.

**Symptom.** With `kiloshard_claims` in `search_path`, TRUNCATE emptied a claim table, and a duplicate key was accepted. The new test showed that COPY FROM was
accepted too.

**Cause.** The DDL parser looked for the schema's name among the tokens, and COPY FROM had no check.

**Fix.** Schema statements are refused while that schema is in the search path, and COPY refuses an internal table.

**Test.** `GlobalUniqueKeyTest.searchPathGivesNoAccessToTheClaims`.

**Attempts and costs.** Revoking TRUNCATE was rejected. A user who may truncate a table also empties its claims in that statement, and needs INSERT and DELETE
on them anyway.
