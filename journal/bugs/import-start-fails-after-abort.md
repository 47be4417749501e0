# `import start` was refused after `import abort`

**Found by** a model tester (`import_start_fails_after_abort`).

**Symptom.** The check reported that a schema already exists.

**Cause.** `abort` keeps schemas, and the dump creates them unconditionally.

**Fix.** An import creates a schema only if it is missing.

**Test.** `ImportSafetyTest.startsAgainAfterAnAbort`.
