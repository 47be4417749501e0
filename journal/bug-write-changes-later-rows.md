# A waiting write changes rows that were committed after it began (K6)

**Found by** the manual, and confirmed by a model tester. Case: `concurrency/known_k6_write_changes_later_rows`.

**Symptom.** A DELETE by a column that does not route waits for a row, and then also deletes a row that was inserted meanwhile.

**Cause.** After any commit on the row's bucket, `LocateRowsOperator` looks for new candidates and repeats the statement with a new snapshot.

**Fix.** None yet. A commit during the wait needs no repetition, because the shard then does what PostgreSQL does. Only one between the two snapshots does, and
the reply does not tell the two apart. A rejected write on all shards is repeated in the same way. That was read, and nothing was built.

**Test.** `InterleavingTest.waitingDeleteKeepsALaterRow`, expected to fail.
