# Moves and joins indexed rows with another schema's function

**Found by** a model reviewer, as a lead; a model fixer reproduced it.

**Symptom.** After a move or a join, a lookup through an expression index found no row. The index's function called a helper without a schema, and `public` had
another function of that name.

**Cause.** Moves wrote all tables with every schema on the search path, in one fixed order. Joins used the default path.

**Fix.** `kiloshard.get_index_search_path` puts the table's own schema first. It follows the calls from each index and partition key, and fails the attempt if
schemas define a callee differently and the path would not choose the caller's own. The error names the `ALTER FUNCTION` that settles it.

**Test.** `UserExpressionMoveTest.indexesRowsWithTheFunctionsOfTheirOwnSchema` and `waitsUntilAnIndexFunctionHasOneMeaning`;
`JoinReplayTest.indexesReferenceRowsWithTheFunctionsOfTheirOwnSchema`.

**Attempts and costs.** The path of the writers is not stored anywhere, so no choice is exact. Deriving it once for each attempt would miss an index that is created
during the move. Each batch therefore runs one catalog query for each of its tables. Only function calls are checked, not operators or types.
