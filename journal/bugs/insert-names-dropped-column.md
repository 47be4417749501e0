# An INSERT failed on a dropped column that it did not name

**Found by** a model tester, on 9c1a6f2f. Script: `insert_fails_after_dropped_column`.

**Symptom.** In a transaction block, an INSERT without a cached plan that waited for DROP COLUMN got `42703`.

**Cause.** The planner writes some defaults into the statement, and has a shard describe that text. The agent checks a statement against a schema change that it has waited for, but a description lists no tables, so it was never stale.
In autocommit, a second description for the error's position revealed the new catalog.

**Fix.** A description that fails with an error of class 42 is stale if the schema has changed since its arrival. The proxy then plans again, or gives `40001` if the transaction has written on that shard.

**Test.** `DdlImpactTest.insertThatWaitsForDropColumnOmitsThatColumn`.
