# An untyped key was hashed as text

Known as K10.

**Symptom.** `kiloshard.next_id($1)` and `kiloshard.get_bucket($1)` gave the bucket of the text `42` for the integer 42, if the driver sent no type. An INSERT with that ID then failed with `23514`.

**Cause.** PostgreSQL prefers the overload for text.

**Fix.** If no table has a text key, `UntypedKeys` gives the argument the type that it spells. If one has, `42` can be a text key, and programs that follow the manual rely on that, so it stays text.
For `next_id`, only a table with a column of global IDs counts.

**What cannot be fixed.** With such a table beside one with an integer key, two correct programs send the same bytes for `next_id('42')` and need different buckets, and an ID carries one.
The manual of the last release promises text, so an error would break the program that follows it. No row is misplaced: the other program's INSERT gets `23514`, whose hint names the cast.

Two narrower rules were examined, and rejected for the same reason:

| Rule | Why not |
|---|---|
| Refuse only digits and uuids, and only while both kinds of key exist | Text keys often look like that, and node-postgres sends every key without a type. A program that works would fail once another table is created |
| Take the type from the statement | `next_id` is a whole item of a SELECT without FROM, so it has no context. `get_bucket(buyer_id) = get_bucket($1)` is also the way to ask for the rows that share a text key's bucket |

**Cost.** Such a call needs a shard, and its plan is not cached.

**Test.** `IdsWithoutShardsTest`, and `OpenDifferencesTest` for the rest.
