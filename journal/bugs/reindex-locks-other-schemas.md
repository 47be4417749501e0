# REINDEX of a global key locked the tables of other schemas

**Found by** a model tester. Case: `reindex_locks_other_schemas`.

**Symptom.** With a schema for each tenant, `REINDEX INDEX a.users_email_key` got `55P03` beside a writer of `b.users`.

**Cause.** It refilled the claims of every key of that name.

**Fix.** The key is resolved by its schema or the search path. No data was damaged, since a refill is always correct.

**Test.** `DdlTest.reindexOfAGlobalKeyLocksNoTableOfAnotherSchema`.
