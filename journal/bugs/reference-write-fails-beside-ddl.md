# A reference write got 40001 beside unrelated DDL

**Found by** a model tester (`reference_write_fails_beside_unrelated_ddl`). A regression of [the validation of writes](write-step-sees-half-transaction.md).

**Cause.** The home shard refused the write for its catalog version, and the proxy sent it again. That counted as a redirect, which is validated, but the write had no savepoint.

**Fix.** An only part that is sent again as a whole is no redirect. A write that a move splits gets its savepoint then.

**Test.** `InterleavingTest.referenceWriteOutlastsUnrelatedSchemaChanges`.
