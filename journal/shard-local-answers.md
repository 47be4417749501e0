# Answers that depended on the shard

Five documented differences from one PostgreSQL were silent, which promise P5 does not allow. Each is
now exact or refused.

## `'now'` and `'today'`

PostgreSQL's input functions read these words from the local clock. Only `'now'` under a cast or in
an assignment was replaced. The hard part is to know whether a literal is a time: in
`concat('today', x)` it is not, and in `day = 'today'` it is.

| Option | Outcome |
|---|---|
| Infer types in the proxy | Reimplements PostgreSQL's resolution rules |
| Replace the literal by a parameter and describe | Fails for `concat` and `json_build_object`, and the error aborts the client's transaction |
| Misspell the word, and let a shard parse the statement in an exception block | Chosen. SQLSTATE 22007 means a time, also inside an array, range, domain or composite |

A statement without such a word pays nothing. The probe function executes text, so it could run a
second statement; the first version let clients call it, and proxies now refuse that. Text that a
shard computes and then casts is [refused at run time](silent-differences.md#computed-relative-times).

## OIDs

A `regclass` column kept its name across shards, but its order, its binary form and its comparison
with `pg_class.oid` did not. Tracking every such use needs types in the proxy, for a column type that
applications rarely have. The columns are refused, and so are casts between names and numbers.

## `LIMIT n FOR UPDATE`

Every shard locked n rows. With SKIP LOCKED, a second worker then skipped jobs that nobody had taken.

| Option | Outcome |
|---|---|
| Lock everywhere under a savepoint, roll back, lock the winners | The surplus locks are short, but other workers still skip them |
| Fetch one row at a time from a locking portal | With SKIP LOCKED the next row can lie beyond the page, and is locked by then |
| Read candidates without locks, lock them by `ctid` | A concurrent update changes the `ctid`, and the row is missed |
| The same by primary key | Chosen. `ctid` serves only where there is no order |

None of the rejected options was built. The cost is one round trip for each n candidates that others hold.

## Statistics

`reltuples` was one shard's, so an estimated count was too low by the shard count. Refusing it would
break pgjdbc's `getIndexInfo`. It is summed like the size functions. For `pg_class` the column is
replaced, not the relation, which keeps the catalog's indexes in use.

## An attached server's defaults

A server attached with `timezone = 'Asia/Tokyo'` and a German date style made a query print
`02.01.2026 09:00:00 JST` and read `01/02/2026` as 1 February. Agents send only the settings that a
session has changed. `shard add --attach` now stores the cluster's defaults in the database.
