# An untyped key was hashed as text

Known as K10.

**Symptom.** `kiloshard.next_id($1)` and `kiloshard.get_bucket($1)` gave the bucket of the text `42` for the integer 42, if the driver sent no type. An INSERT with that ID then failed with `23514`.

**Cause.** PostgreSQL prefers the overload for text.

**Fix.** If no table has a text key, `UntypedKeys` gives the argument the type that it spells. If one has, `42` can be a text key, and programs that follow the manual rely on that, so it stays text.

**Cost.** Such a call needs a shard, and its plan is not cached.

**Test.** `IdsWithoutShardsTest`.
