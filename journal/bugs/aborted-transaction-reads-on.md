# A transaction that a cutover had aborted read on without its writes

Found by a model tester. Case: `concurrency/aborted_transaction_reads_without_own_write`.

**Symptom.** After its UPDATE and a move of that bucket, a transaction read the old value. Only its COMMIT failed.

**Cause.** The read went to the new owner, where the transaction had no part. A check in `followRedirect` would miss a proxy that learns the owner from another session.

**Fix.** `Transaction` records the buckets of each completed write or lock by shard, and `Dispatcher` fails with `40001` before it sends one of them elsewhere.

A write without buckets, such as a cascade from a reference table, is checked by the new owner's `BucketGate`. Such a write follows a lock on every member, so a bucket
that arrives later proves that its source has aborted the transaction. Recording the proxy's routing table would fail valid transactions, since it can be out of date.
So would counting from the lock, which the source can still be holding back for its cutover.

**Test.** `OpenTransactionMoveTest.transactionThatCutoverAbortsDoesNotReadOnWithoutItsWrite` and `…WithoutItsCascade`. The first one initially passed without the fix, because no other session had followed the redirect.
