# A sequence started again at 1 after an import

**Found by** a model tester, on 593509b0. Case: `operator/import_shared_sequence_restarts`.

**Symptom.** A table that shared the sequence of a sharded table's `bigserial` column got the imported IDs again.

**Cause.** The cutover omitted every sequence that a global ID column owns, because `setval` refuses those.

**Fix.** The cutover sets every imported sequence. `setval` accepts such a sequence while `check_function_bodies` is off, as it is in an import and in a
restored dump.

**Test.** `ImportSafetyTest.continuesTheSequenceOfAGlobalIdColumn`.

**Attempts and costs.** An exemption for the import's user was the first idea. A dump of the imported database would then have failed to restore, at the same
`setval`.
