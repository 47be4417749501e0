# Changes to a wide table stopped an import for good

**Found by** a model tester, on 593509b0. Case: `operator/import_stuck_after_wide_changes`.

**Symptom.** 20,000 changed rows of 16 columns gave a DELETE with over 500,000 tokens, in every later run too.

**Cause.** `ChangedRows` limited each column's list of values, but not their sum.

**Fix.** The limits, 60,000 values and 1 MB, apply to all lists together. The longest list is left out first.

**Test.** `ImportSafetyTest.followsManyChangesOfAWideTable`.

**Attempts and costs.** A round with more distinct keys scans the table, in moves too.
