# COPY stored NULL for a default, and wrong intervals

Found by model testers. Cases: `clients/copy_stores_null_for_default`, `clients/copy_stores_wrong_interval`, `answers/copy_changes_interval_values`.

**NULL.** The proxy wrote a default that it had evaluated into text rows, where it could equal the client's NULL marker. Escaping is not enough, because the empty string has no
escape. With another marker than `\N`, such rows are now encoded again with a marker that no value can equal.

**Intervals.** A table with a global unique key, or a reference table with a trigger, is loaded by INSERT. A parameter has no type modifier, so `30` in an `interval day` column meant
seconds. `CopyAsInsert` now has a shard read those fields with the column's modifier first, which costs one round trip for each such column and chunk. A literal would not do for arrays.

`HEADER MATCH` now also rejects surplus header fields.

**Test.** `copy-values.sql` in `WriteScriptTest`.
