# An upsert stored a row with another row's shard key

**Found by** a model tester (`upsert_stores_other_shard_key`).

**Symptom.** A table with the shard key `a` has `UNIQUE (least(a, b), greatest(a, b))` and the row (1, 2). `INSERT … VALUES (2, 1) ON CONFLICT DO NOTHING` committed the row (1, 1). DO UPDATE did the same, and lost its update.
A predicate that reads the shard key had that effect too, as did a trigger of an earlier row that deleted the conflicting one.

**Cause.** A row that conflicts on a global key takes the shard key of the key's holder, so that it runs on that shard. The index then had another value for it. Nothing checked that such a row was not inserted.

**Fix.** If an arbiter reads the shard key or the routing ID, the row keeps its values, and runs alone in the holder's bucket (`InsertValuesOperator.divertRows`). Any diverted row that is inserted fails the statement with `0A000`.

**A subquery on the wrong shard.** A comparison with one PostgreSQL later showed that `DO UPDATE SET total = (SELECT … WHERE other.id = excluded.id)` stored NULL for such a row, because the subquery ran on the holder's shard.
It now gets `0A000`, as it does for any other conflict between two shard keys (`InsertVariants.checkSubqueries`, `freed-keys.sql`). Nothing records the values that were stored wrongly.

**Cost.** One round trip for each conflicting row of such a table.

**Damage.** The wrong row has the shard key of a row with which the sent one conflicted, and the sent values in its other columns. It is valid for all constraints, so only the application can recognize it, as (1, 1) here.

**Test.** `divided-inserts.sql` in `QueryScriptTest`.
