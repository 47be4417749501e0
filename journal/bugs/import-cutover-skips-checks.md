# A cutover missed late IDs and late changes of types

**Found by** a model tester, by reading the code.

**Symptom.** A row with an ID above the next global one passed if it was inserted after `import start`. So did a change of a domain, a composite type or a sequence's options while the cutover waited for its locks.

**Cause.** Only `check` compared the IDs, and the fingerprint of the schema omitted those catalogs.

**Fix.** The cutover compares the IDs again. That can scan a table, so it precedes the pause, and misses a row from the last seconds. The fingerprint has the missing catalogs.

**Test.** `ImportSafetyTest.cutoverFailsIfALateRowHasAFutureGlobalId` and `cutoverFailsAfterAChangeOfATypeOrSequenceWhileItWaits`.
