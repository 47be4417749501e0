# An import accepted an `integer` foreign key to global IDs

**Found by** a model tester, on 9c1a6f2f. Script: `import_ignores_narrow_foreign_key`.

**Symptom.** After the cutover, every item of a new order got `22003`.

**Cause.** The check looked at the ID column's values, and not at the columns that refer to it.

**Fix.** `check`, `start` and `cutover` name each such column of 2 or 4 bytes, at any depth. A column without a foreign key cannot be recognized.

**Test.** `ImportTest.checkNamesAForeignKeyThatCannotHoldAGlobalId`.
