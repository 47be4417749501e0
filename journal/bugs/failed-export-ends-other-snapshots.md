# A failed snapshot export gave other transactions `55000`

**Found by** a model tester.

**Symptom.** On a full disk, one `pg_export_snapshot()` failed. Transactions that already had their cut then got `55000`, which no client retries.

**Cause.** One transaction exports many snapshots, and its error ends them all. A savepoint cannot help, since PostgreSQL exports no snapshot from a subtransaction.

**Fix.** A failed import gives `40001`. Invalidating the cuts instead would also fail the transactions that have imported theirs.

**Test.** `TransactionTest.snapshotThatAFailedExportHasEndedGives40001`.
