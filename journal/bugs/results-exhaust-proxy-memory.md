# Wide rows and held cursors crashed the proxy

Found by a model tester. Cases: `clients/held_cursors_crash_proxy`, `clients/wide_rows_crash_proxy`, `clients/export_fails_when_rows_grow`.

**Symptom.** 52 held cursors of 30 MB, or 8 exports of 900 KB rows, ended the proxy with `OutOfMemoryError`. An export whose rows grew failed with `54000`.

**Cause.** The limits counted cursors and rows, not bytes.

**Fix.** `ResultMemory` counts each portal's parameters, buffered rows and latest reply from each shard. Beyond a quarter of the heap for a session, or a third for all, the statement gets `53200`.
A session's first megabyte is always granted.

PostgreSQL limits a batch only by rows, so the agent now keeps what exceeds 512 KB in a temporary file, and serves the next fetches from it. Keeping it in memory would have moved the crash to the agent.
Pausing the backend's socket would block the transaction's other statements.

**Cost.** The agent writes and reads that file on its event loop, for batches of wide rows only.

**Test.** `LargeResultTest`.

**Regression.** A model tester found that a multi-row INSERT … RETURNING of over 512 KB then got `54000` in a transaction, if its table had cached listings. The page cache needs
those rows, at most 64, in one reply, so such a write uses no file. `LargeResultTest.insertIntoAListedTableReturnsItsWideRows` shows it.
