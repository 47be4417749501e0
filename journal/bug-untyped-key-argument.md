# An untyped key was hashed as text

Known as K10.

**Symptom.** `kiloshard.next_id($1)` and `kiloshard.get_bucket($1)` gave the bucket of the text `42` for the integer 42, if the driver sent no type. An INSERT with that ID then failed with `23514`.

**Cause.** PostgreSQL prefers the overload for text.

**Fix.** If no table has a text key, `UntypedKeys` gives the argument the type that it spells. If one has, `42` can be a text key, and programs that follow the manual rely on that, so it stays text.
For `next_id`, only a table with a column of global IDs counts.

**What cannot be fixed.** With such a table beside one with an integer key, two correct programs send the same bytes for `next_id('42')` and need different buckets, and an ID carries one.
The manual of the last release promises text, so an error would break the program that follows it. No row is misplaced: the other program's INSERT gets `23514`, whose hint names the cast.

**Cost.** Such a call needs a shard, and its plan is not cached.

**Test.** `IdsWithoutShardsTest`, and `OpenDifferencesTest` for the rest.
