# A global index lost rows, or its feed stopped

Found by a model tester: `paging/global_index_loses_rows`, `paging/global_index_feed_stops_on_domain`.

| Symptom | Cause | Fix |
|---|---|---|
| Rows missing after DROP IDENTITY | An entry's key omits the shard key if the routing ID gives the bucket. Without it, two shards write one entry | The ALTER gets `0A000`, like other changes of the key. Pages ignore an index that has already lost its routing ID, until REINDEX |
| Rows missing with citext, a hung build with ltree | `=` was resolved under the agent's search path | Keys of user-defined types are compared as arrays, which use the type's default operator class |
| One row stops all indexes of a shard | Entries travel as text, so a `NOT VALID` domain constraint rejected an old value, and each round ended there | New entry tables have the base types. A failing outbox no longer stops the others or a build |

- **Test.** `GlobalIndexTest`.
- **Cost.** The feed finds a row by the key's columns of built-in types only, and filters by the others.
- **Nested domains.** An array, range or composite type that contains a domain has no base type to store instead, and every input function checks the domain. An entry's key
  therefore ends before such a column, and continues with the primary key. Pages that sort by that column use the local indexes.
- **Nested domains in the primary key.** Such a column must stay in the key, so the build did not end, or the shard lagged. After a domain's error, the feed now sends the
  batch again in a transaction that [suspends the checks](../copied-row-checks.md), and `index verify` does the same. Such a batch waits for DDL and invalidates its shard's
  cached plans. `GlobalIndexTest.primaryKeyThatViolatesItsNestedDomainGetsAnEntry` shows it. Its timeout of 5 s only shortened the expected failure, and is now its siblings' 60 s.
