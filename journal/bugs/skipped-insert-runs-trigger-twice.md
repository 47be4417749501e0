# A trigger that skipped its row ran twice

**Found by** a model tester (`skipped_insert_runs_trigger_twice`).

**Symptom.** A table has a global unique key, and a BEFORE INSERT trigger that writes another table and returns NULL. One INSERT in autocommit committed the trigger's writes twice.

**Cause.** `ClaimFirstOperator` took every `INSERT 0 0` for a conflict that the general plan must decide, although the first execution had committed.

**Fix.** Without ON CONFLICT, that result is final. With it, a table with triggers never had this plan.

**Damage.** The trigger's writes for each skipped row of a one-row INSERT in autocommit are duplicated.

**Test.** `divided-inserts.sql` in `QueryScriptTest`.
