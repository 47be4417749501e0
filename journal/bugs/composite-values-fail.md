# Valid statements with rows or `json` columns failed

Found by a model fixer.

| Statement | Cause | Fix |
|---|---|---|
| `VALUES (ROW('a', (SELECT …)))` got `42804` | The whole cell was evaluated first, as an anonymous record | Only the fields that need another shard are, and the INSERT keeps the constructor |
| GROUP BY the primary keys of two tables of different buckets, with a `json` column, got `0A000` | A table that is sent to other shards loses its primary key, so its columns were added to GROUP BY, and `json` has no equality | Such a block uses the final query, which groups by the column's text |

A cast of the row to the column's type would be simpler, but silently truncates a `varchar(n)` field.

**Test.** `composite-values.sql`.
