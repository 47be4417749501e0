# An upsert got 21000 for a row that its trigger skips

**Found by** a model, by reading the code. A comparison with one PostgreSQL confirmed it.

**Symptom.** ON CONFLICT DO UPDATE on a global unique key failed with `21000` if two rows had one key, although a BEFORE INSERT trigger returned NULL for the second. Nothing was applied.

**Cause.** Such rows run as separate statements, so the proxy raised that error itself, before the trigger ran.

**Fix.** If the table has such a trigger, the repeated row runs alone on the shard of its own key, with a condition for DO UPDATE and a RETURNING list that both raise `21000`. So it fails unless a trigger skips it.
A `23505` of its table becomes `21000` too, because PostgreSQL finds the conflict first.

**Regression.** The first fix gave the row its holder's shard key. A trigger that reads the key then caused the `0A000` of [any such conflict](upsert-proposes-other-shard-key.md) instead of `21000`.
`0A000` remains if a subquery in the repeated row's values reads the target table, since the trigger would get another value.

**Test.** `freed-keys.sql`.
