# A long DELETE of a self-referencing reference table failed

**Found by** a model tester (`reference_delete_refused`).

**Symptom.** A DELETE of over 30,000 key values got `0A000` if the table's foreign key to itself cascades, and `23503` if it has no action. Nothing was applied.

**Cause.** The other copies received the rows in statements of 30,000 parameters, and each ran its foreign key's action or check before the later rows were deleted.

**Fix.** Such a DELETE now sends its keys as one array for each column, in one statement. Shorter ones and other tables are unchanged.

**Test.** `ReferenceLockTest.longDeleteOfASelfReferencingTableIsOneStatementOnEachCopy`.

**Still open.** `longDeleteByACharacterKeyIsOneStatementOnEachCopy` is expected to fail. The error remains for a key of a built-in type that steps do not pass in binary, such as `char` or `inet`, and, by reading, for a cycle through another table. An INSERT or UPDATE of that size is still divided.
