# A transaction that a cutover had aborted read on without its writes

Found by a model tester. Case: `concurrency/aborted_transaction_reads_without_own_write`.

**Symptom.** After its UPDATE and a move of that bucket, a transaction read the old value. Only its COMMIT failed.

**Cause.** The read went to the new owner, where the transaction had no part. A check in `followRedirect` would miss a proxy that learns the owner from another session.

**Fix.** `Transaction` records the buckets of each completed write or lock by shard, and `Dispatcher` fails with `40001` before it sends one of them elsewhere.

A write without buckets, such as a cascade from a reference table, is not recorded: the routing table can be out of date, which would fail valid transactions. Its COMMIT still fails.

**Test.** `OpenTransactionMoveTest.transactionThatCutoverAbortsDoesNotReadOnWithoutItsWrite`. Its first version passed without the fix, because no other session had followed the redirect.
