# A cursor called its functions, and kept its locks, at other times than PostgreSQL

Found by a model tester: `held_cursor_sees_later_writes`, `cursor_function_misses_own_write`, `held_cursor_blocks_own_ddl`.

| Symptom | Cause | Fix |
|---|---|---|
| A WITH HOLD cursor from autocommit showed later writes | It streamed, and a VOLATILE function takes a new snapshot at each call | Such a query, also through a view, is buffered at DECLARE |
| In a transaction, the function missed a write before the FETCH | Batches were read ahead | On one shard, only the fetched rows are evaluated |
| TRUNCATE got `40P01` from the session's own streaming cursor | Its transactions kept their table locks | DDL first buffers up to 32 MiB of such cursors |

**Cost.** The first kind of cursor gets `54000` beyond 32 MiB. A STABLE function avoids that.

**Test.** `cursor-effects.sql`.

## Still open

On several buckets the rows are still read ahead, from backends that may hold an exported snapshot, and those cannot see the transaction's later writes. Only functions that read reference tables can run there.
`OpenDifferencesTest.cursorFunctionSeesALaterWrite` shows it. A streaming cursor also still blocks other sessions' DDL, and its own session's beyond 32 MiB (`heldCursorBlocksNoOtherSession`).
