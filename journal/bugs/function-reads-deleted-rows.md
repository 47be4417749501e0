# After a move, a running query's function found no rows

Found by a model tester: `clients/function_reads_deleted_rows_after_move`, `clients/insert_select_stores_nulls_after_move`.

- **Symptom.** The later batches of a cursor or a large result had NULL where a read-only VOLATILE function looks up a row.
- **Cause.** A suspended portal keeps its snapshot, so the source may delete the moved rows. But each query inside a VOLATILE function takes a new snapshot.
- **Fix.** The fetches of such a portal pass the bucket gate. If the bucket has left, they get `40001`, unless the functions are STABLE or IMMUTABLE.
  Keeping the rows until the portal ends was rejected: the function would miss the new owner's commits, and an open cursor would block the next move.
- **Test.** `TransactionTest.functionOfAPortalNeverMissesTheRowsOfAMovedBucket`.
