# A cutover missed a late schema change

**Found by** a model tester, on 593509b0. Cases: `operator/import_cutover_misses_late_schema_change`, and a later model tester's `import_misses_recreated_table`.

**Symptom.** A partition that was created while the cutover waited for its locks was not imported, and the command exited with 0.

**Cause.** The last comparison of the schema preceded the locks. It also compared only text, so it missed a table that was replaced or rewritten with the same
definition.

**Fix.** A digest of the catalog's rows is taken before the verification and again under the locks. Every command also checks that each table is still in the
publication.

**Test.** `ImportSafetyTest.cutoverFailsAfterASchemaChangeWhileItWaits`.

**Attempts and costs.** pg_dump under the locks was rejected: it lengthens the pause, and can queue behind a statement that waits for those locks. Any DDL
outside the skipped tables now fails a running cutover, which must be repeated.
