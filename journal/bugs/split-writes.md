# MERGE and writes inside WITH showed their steps

Found by model testers: `answers/merge_cascades_before_later_clause`, `answers/merge_deletes_updated_row`, `answers/with_delete_ignores_trigger`,
`answers/with_write_is_visible_too_early`, `answers/with_entry_keeps_first_filter`.

**Symptom.** Rows were deleted that PostgreSQL keeps, and later parts of a statement saw its own changes.

**Cause.** The planner ran one statement for each clause or entry unless it knew an obstacle, and it knew only equal table names in FROM.
A shard runs foreign key actions and AFTER triggers at the end of each statement, and PostgreSQL at the end of the whole.

**Fix.** The catalog records each table's partition root, deferrable keys and triggers, and the tables that each trigger and function reads and writes (`WriteRules`, `TableAccess`).
`WriteReach` follows these for the two phases of a write. Missing entries count as "every table".

- `MergeActions` puts dependent clauses into one WITH clause, which an unsharded table always gets. `ColocatedWrites` runs such a statement whole on each shard.
- `StageDependencies` finds the later reads, functions and writes that depend on a stage. Reads run first where they can, and the rest runs whole or is refused.
- A DELETE is postponed only without a BEFORE trigger. A postponed DELETE was also visible to later reads, which no report had named.
- RETURNING passes on its shard key, so a statement that joins on it runs in one bucket.
- A hoisted read keeps only the conditions that all references share.
- MERGE tells rows with equal deferrable keys apart by a digest of the locked row.

**Failed attempt.** Refusing every MERGE with an INSERT and an AFTER trigger that reads the target broke an existing test, whose clauses write different shard keys.
The refusal is now decided when the statement runs, for each shard key.

A model tester then found that it still refused an upsert under a trigger that totals the rows, and a cascading DELETE beside other clauses.
`Recomputations` now recognizes the first, and the DELETE runs last where that removes the dependency.

The same tester found a reference write inside WITH refused because a later function read the table. The home shard now runs such a query whole, and returns the changed rows after the query's own.
Elsewhere, a STABLE function of literals and parameters is called before the first write, even from a CASE branch that is never taken, so its error fails the statement (`OpenDifferencesTest`). Such a statement got `0A000` before; a refusal of CASE would fail the calls without an error too. A VOLATILE one sees the rows written so far, which no order of stages reproduces.

**Cost.** An INSERT into a sharded table needs IDs and routing from the proxy, so it cannot join the other clauses. If it depends on them for one shard key, the MERGE gets `0A000`.

**Tests.** `merge-clauses.sql`, `write-visibility.sql`, `functions-after-writes.sql`.
