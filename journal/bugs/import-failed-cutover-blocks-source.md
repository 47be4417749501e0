# A failed cutover left the source read-only

**Found by** a model tester, on 593509b0. Case: `operator/import_failed_cutover_blocks_source`.

**Symptom.** The command exited with 1 although the source rejected writes. `abort` then dropped the cluster's tables too.

**Cause.** The cleanup after the commit point could fail the command, and nothing recorded that the commit had happened.

**Fix.** The commit stores the import's ID on the source. A failed cleanup is retried and then only reported. With that mark, `cutover` only cleans up, and
`start` and `abort` refuse.

**Test.** `ImportSafetyTest.cutoverThatStoppedTheSourceIsNeitherRepeatedNorAborted`.

**Attempts and costs.** The first test blocked the cleanup with a reader's lock, but DDL rolls such a reader back. It now recreates the state that a killed
command leaves.
