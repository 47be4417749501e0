# Moves and joins evaluated a table's expressions again

**Found by** a model tester, on 593509b0. Cases: `growth/join_changes_generated_column`, `growth/move_never_completes`, `growth/identity_update_restarts_move`.

**Symptom.** A new shard had other values in a generated column of a reference table. Moves restarted without end for such a column, for a CHECK that raises an
error, for a function that needs a search path, and under `SET identity_column = DEFAULT`.

**Cause.** The target computed generated columns and ran constraints in its own session. Only three SQLSTATEs suspended the constraints. An UPDATE cannot assign
a GENERATED ALWAYS identity.

**Fix.** `suspend_generation` lets one transaction store generated values. A join always uses it, and compares checksums. A move uses it where the expression
has a user's function or a conversion to text. Any error that a row can cause suspends the constraints, the mover's search path has every user schema, and such
an UPDATE becomes a DELETE and an INSERT.

**Test.** `UserExpressionMoveTest.copiesRowsWhoseExpressionsFailOrDifferOnTheTarget` and `followsUpdatesOfAnIdentityColumn`;
`JoinReplayTest.reproducesWhatDependedOnTheOriginalSession`.

**Attempts and costs.** Refusing to replace the function would have helped neither existing rows nor `extra_float_digits`. Such a table moves with one stream
for each target, and its changed rows are copied again. An index function that relies on its search path finds the first schema with that name. The checksum
adds one scan to a join's hold of reference writes.
