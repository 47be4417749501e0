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

## Still open

- The index of a global unique key or a global index has internal tables and triggers, whose removal locks exclusively. It still gets a plain DROP, as does the index of a replica identity
  (`DdlTest.concurrentDropOfAGlobalKeyBlocksNoWrite`, expected to fail).
- CREATE UNIQUE INDEX CONCURRENTLY without the shard key fills its claims under a SHARE lock, which took 6.4 s for 600,000 rows (`DdlTest.concurrentBuildOfAGlobalKeyBlocksNoWrite`, expected to fail).
  An online fill needs a catalog state in which writers take claims and lookups ignore them. A proxy of 593509b0 would trust those claims and miss rows, so it needs a new catalog format. No fix was tried.
