# A TRUNCATE on the source failed an import's checksums

**Found by** a model tester, as a lead.

**Symptom.** `start` or `cutover` reported a differing copy, and advised `import abort`.

**Cause.** A snapshot from before a TRUNCATE reads the table as empty.

**Fix.** If a table differs and has another file than in the snapshot, the import catches up and compares it again.

**Test.** `ImportSafetyTest.truncateDuringTheChecksumsFailsNoCutover`.
