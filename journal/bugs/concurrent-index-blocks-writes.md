# Index statements with CONCURRENTLY blocked their table

**Found by** a model tester (`clients/concurrent_index_ddl_blocks_traffic` and `concurrent_unique_index_blocks_writes`). 593509b0 has both.

**Symptom.** Beside one open transaction, DROP INDEX CONCURRENTLY stopped all statements on its table for 5 s, and then got `55P03`.

**Cause.** It ran as a plain DROP INDEX, because a schema change is one transaction on all shards.

**Fix.** That transaction now only renames the index to the hidden name of a build, which locks no table, and logs the DROP for new shards. Each shard then drops the hidden index concurrently.
The statement is applied once the rename has committed, so a cancel request or a timeout after that only ends the wait, and the drop continues. Agents drop the index if the proxy dies.

**Regressions.** A model tester found two. An interrupted drop of a unique index reported success while the index still rejected rows, and now gets `08007`. The invalid index of a failed REINDEX CONCURRENTLY can exist on
one shard alone, where the rename failed, so it gets a plain DROP.

**Rejected.** Repeating a plain DROP with a short `lock_timeout` stalls the table at each attempt, and never ends beside overlapping transactions.

**Tests.** `DdlTest.concurrentDropBlocksNoWrite`, `concurrentDropRemovesAnInvalidIndexOfOneShard` and `concurrentDropKeepsAnIndexThatAConstraintNeeds`.

## Global keys and global indexes

**Symptom.** CREATE UNIQUE INDEX CONCURRENTLY without the shard key filled its claims under a SHARE lock, which took 6.4 s for 600,000 rows. The drop of such a key, or of a global index, still locked its table at once.

**Fix of the build.** `ConcurrentClaimFill` runs in the transaction that publishes the key, so no client sees a partial claim table, and a failure leaves nothing. Each pass records every shard's oldest running transaction,
and the next claims only the rows with a later `xmin`. A row whose key has another row's claim is remembered, since either can be gone by then. The last pass has the SHARE lock, and claims the
changed and the remembered rows as a write does. So every row then owns its claim, or the statement gets `23505`.

**Fix of the drop.** `TableWait` polls `pg_locks` until the table's long transactions have ended, and the plain DROP then drains the short ones. The build does both before its lock too.

**Regression.** A model tester (`concurrent_build_deadlocks_with_vacuum`) showed that autovacuum waited for the renamed index while it blocked the last lock. The transaction now takes SHARE UPDATE EXCLUSIVE first.

**Rejected.** A catalog state in which writers take claims and lookups ignore them needs no lock. But a dead proxy would leave a hidden key that rejects rows, and a snapshot from during the fill would trust its claims.

**Tests.** `DdlTest.concurrentBuildClaimsTheRowsThatChangeDuringItsFill` and `concurrentDropOfAGlobalIndexBlocksNoWriteWhileItWaits`.

## Still open

Both statements end with a short table lock, for which writes wait; the build holds it for one scan of each shard's rows (`DdlTest.concurrentBuildOfAGlobalKeyBlocksNoWriteBesideOverlappingWriters` and `concurrentDropOfAGlobalKeyBlocksNoWriteDuringItsSchemaChange`, expected to fail). Long transactions that keep
overlapping still give `55P03`. The index of a replica identity gets a plain DROP.
