# A query with several statements reported 25P02 for a valid one

Found by a model tester. Case: `clients/pipeline_reports_wrong_error`.

**Cause.** A transaction that has written describes a statement on its own backend. An invalid statement aborted it there while valid earlier ones were still deferred.

**Fix.** While statements are deferred, planning may send no request in the transaction. If it needs one, or fails, the deferred statements run first.

**Cost.** In a transaction that has written, a statement without a cached plan ends the pipeline's group.

**Test.** `TransactionStateTest.queryReportsTheErrorOfItsInvalidStatement`.
