# Five statements got another outcome than in PostgreSQL

Found by model testers: `truncated_unique_key_always_gets_40001`, `reference_write_refused_after_savepoint`, and comparisons with one PostgreSQL.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An upsert succeeded instead of `23505`, if a later row freed an earlier row's global key | Claims were checked after all rows | A row fails if its key was held, and no row of the holder's shard key precedes it | `unique_keys.sql` |
| ON CONFLICT always got `40001` for `'abcd '` in a unique `varchar(4)` | The proxy claimed the text before its assignment cut the space | A shard computes such a key | `unique_keys.sql` |
| Under REPEATABLE READ, a reference write after SAVEPOINT got `0A000` | Its internal lock was taken for a client's, if its effects were unknown | The write scope tells them apart | `cursor-effects.sql` |
| A long INSERT got `23514` from a CHECK on a total that a trigger recomputes | The total was that of the first part | `0A000` with a hint, as for other triggers | `divided-inserts.sql` |
| `$1 IS NULL` or `to_json($1)` failed if the client declared a user-defined type | The type's OID differs between shards, so it was left to inference | The parameter gets a cast by name before IS NULL, or once planning has failed without one. Casting more of them broke prepared statements after a change of `search_path` (`prepared_parameter_loses_type`) | `ConstrainedValuesTest` |

**Cost.** Such a parameter needs one more round trip when its statement is prepared. In a transaction that has written, the failed first attempt aborted the transaction, so `pg_typeof($1)` still got `42P18` there.
That attempt now runs in a savepoint, which costs two round trips unless the plan is cached (`ConstrainedValuesTest.polymorphicArgumentHasItsDeclaredTypeAfterAWrite`).
A model tester met the same cause as `42804` in bulk UPDATEs of an enum (`declared_type_lost_after_write`), and found that the `42809` of `($1).field` led to no second attempt (`parameterOfACompositeTypeHasItsFields`).

**Unknown order.** The upsert still succeeded if a BEFORE trigger assigned the key or changed other rows of the table, or if an earlier row had the holder's shard key. RETURNING has no old values, so the proxy cannot tell
which row freed the key. It now gives `0A000` if the key's claim names another shard key that a later row has updated (`OpenDifferencesTest.upsertRejectsAnAssignedKeyThatALaterRowFrees`). For an unknown key that costs
one read of the claims. Running the rows one by one would hide `21000`, and show each AFTER trigger only some rows.

UPDATE and a plain INSERT had [the same cause](keys-freed-too-late.md).

**Parentheses.** A model tester also found that a WITH query that writes a reference table got `42601` inside outer parentheses, because the planner cut the text after the WITH clause.
That clause is now moved before them first (`cursor-effects.sql`).
