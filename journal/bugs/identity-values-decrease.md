# Identity values decreased within one INSERT

Found by a model tester. Case: `application/identity_values_decrease_within_insert`.

**Symptom.** SQLAlchemy sorts the returned IDs and assigns them to its objects, so it stored about 1% of the items under other orders after an ID server had restarted.

**Cause.** One statement's IDs came from the ranges of several ID servers in arrival order, and a restarted server is up to 10 s ahead.

**Fix.** Each reservation is sorted. Sorting alone would leave the chunks of a long INSERT … SELECT or COPY unordered, so a later chunk waits for IDs above the earlier ones.

**Cost.** After a switch to a server that is behind, such a statement waits for up to 10 s. It gets `53000` after 15 s.

**Test.** `IdServerRestartTest.idsIncreaseWithinStatementThatLosesServerWithLaterIds`.
