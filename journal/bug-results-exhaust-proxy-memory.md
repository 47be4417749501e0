# Wide rows and held cursors crashed the proxy

Found by a model tester. Cases: `clients/held_cursors_crash_proxy`, `clients/wide_rows_crash_proxy`, `clients/export_fails_when_rows_grow`.

**Symptom.** 52 held cursors of 30 MB, or 8 exports of 900 KB rows, ended the proxy with `OutOfMemoryError`. An export whose rows grew failed with `54000`.

**Cause.** The limits counted cursors and rows, not bytes.

**Fix.** `ResultMemory` counts each portal's parameters, buffered rows and latest reply from each shard. Beyond a quarter of the heap for a session, or a third for all, the statement gets `53200`.
A session's first megabyte is always granted.

**Test.** `LargeResultTest`.
