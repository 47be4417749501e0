# A cursor called its functions, and kept its locks, at other times than PostgreSQL

Found by a model tester: `held_cursor_sees_later_writes`, `cursor_function_misses_own_write`, `held_cursor_blocks_own_ddl`.

| Symptom | Cause | Fix |
|---|---|---|
| A WITH HOLD cursor from autocommit showed later writes | It streamed, and a VOLATILE function takes a new snapshot at each call | Such a query, also through a view, is buffered at DECLARE |
| In a transaction, the function missed a write before the FETCH | Batches were read ahead | On one shard, only the fetched rows are evaluated |
| TRUNCATE got `40P01` from the session's own streaming cursor | Its transactions kept their table locks | DDL first buffers up to 32 MiB of such cursors |
| On several buckets, the function still missed the write | Shards read ahead, some from an exported snapshot | An unsorted scatter fetches on demand, inside the transaction. Its cut holds commits instead of exporting snapshots |
| A function, or `current_setting`, ignored a SET before the FETCH | Rows were read ahead, and a fetch carries no settings | Such a cursor fetches on demand too, and its shards first get the session's settings |
| A WITH HOLD cursor from autocommit blocked other sessions' DDL | It streamed | DECLARE reads it into the proxy's spool |

A merge needs the next row of every shard, and a bounded query all rows, so those still read ahead. `CursorInputs` gives their fetch `0A000` after a change that their rows could have missed.
A WITH HOLD cursor reports that at its FETCH, so that its transaction commits.

At first every user's function counted as a reader of every setting. A model tester showed that this refused ordinary loops (`cursor_refused_after_set_local`) and
exhausted the backends (`small_cursors_exhaust_backends`). The catalog now records each function's `SettingUse`; an earlier release's catalog counts as `ANY` until it is analyzed again.
The same tester found that a write with unknown effects, such as one that fires a trigger, counted as a write of reference tables (`cursor_refused_after_unrelated_write`), and that
`statement_timeout` covered the spooling in a simple query (`held_cursor_hits_statement_timeout`). As in PostgreSQL, the timer now stops before that query's commit.

**Cost.** A cursor that fetches on demand pins a backend on each of its shards. DECLARE WITH HOLD takes as long as its query, as in PostgreSQL, and shares `proxy_spool_bytes` with stalled clients.
The first kind of cursor gets `54000` beyond 32 MiB. A STABLE function avoids that.

**Test.** `cursor-effects.sql`, `LargeResultTest.heldCursorBlocksNoOtherSession` and `smallCursorWithAnImmutableFunctionPinsNoBackend`.

## Limits

The planner infers no types, so after a change of `TimeZone` any expression over a `timestamptz` column is refused, also a comparison that does not depend on it.
Rows for which the spool has no space still stream, with their table locks.
