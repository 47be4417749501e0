# An import lost non-ASCII keys of a LATIN1 source

**Found by** a model tester, on 593509b0. Case: `operator/import_latin1_source`.

**Symptom.** A row with such a key that committed during the cutover was missing. An older one failed the checksums.

**Cause.** The command hashed UTF-8 bytes and the source hashed those of its own encoding.

**Fix.** Both hashes convert to UTF-8 first.

**Test.** `ImportSafetyTest.importsAnotherEncoding`.
