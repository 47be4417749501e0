# An upsert got 21000 for a row that its trigger skips

**Found by** a model, by reading the code. A comparison with one PostgreSQL confirmed it.

**Symptom.** ON CONFLICT DO UPDATE on a global unique key failed with `21000` if two rows had one key, although a BEFORE INSERT trigger returned NULL for the second. Nothing was applied.

**Cause.** Such rows run as separate statements, so the proxy raised that error itself, before the trigger ran.

**Fix.** If the table has such a trigger, the repeated row runs alone, with a condition for DO UPDATE that raises `21000`. Counting its returned rows would not do,
because PostgreSQL also fails if the client's condition or a BEFORE UPDATE trigger would skip the update.

**Cost.** If the two rows have different shard keys and the trigger reads the shard key, the error is now the `0A000` of [any such conflict](upsert-proposes-other-shard-key.md).

**Test.** `freed-keys.sql`.
