# A statement's new child row was deleted with its parent

Found by a model fixer while reading the planner.

**Symptom.** `WITH added AS (INSERT INTO notes … RETURNING number) DELETE FROM orders WHERE number IN (SELECT number FROM added)` succeeded, and the cascade deleted the new notes. PostgreSQL gives `23503`.

**Cause.** PostgreSQL queues foreign key checks and actions in the order of the row changes, and runs them after all changes. The child's check then finds no parent. With one statement for each entry, the check ran while the parent existed.

**Fix.** `RemovedParents` reads the parents after the child's stage, and requires them to exist at the end. An entry that nothing reads, or that the query reads after the parent's, needs no check: PostgreSQL runs it later and cascades too. The first fix missed the second case, as a model tester showed (`with_write_fails_for_removed_parent`).
Where PostgreSQL could skip the check (an UPDATE that keeps the key, a deferred constraint, a parent that only a cascade removes), the error is `0A000`.

For MERGE, `MergePlanner` compares the numbers of the two source rows. PostgreSQL follows its join's order, which a test showed to be the target's in one plan and the source's in another, so both outcomes are valid there.

**Cost.** Two more steps for such a WITH statement. Three for a MERGE with a DELETE and another write, if its table refers to itself with an action.

**Test.** `removed-parents.sql`.
