# A sequence repeated a value after a crash

Found by a model tester: `history/sequence_in_function_repeats_after_crash`. K12 was documented.

- **Cause.** A value that is stored on another shard does not flush the home shard's WAL. Only a statement that named `nextval` forced a flush, and only at its commit.
- **Fix.** A call of a writing function of the home bucket counts as `nextval`. Inside a transaction, the reply waits for a flush. That also covers a
  pooled allocator, such as Hibernate's, which keeps using a block of IDs after a rollback.
- **Test.** `SharedCommitTest.sequenceValueIsDurableBeforeItsTransactionEnds`.
- **Cost.** One more flush, shared by concurrent statements, for each such statement in a transaction block.
- **Not changed.** The default of an unsharded or reference table is durable with its row; a flush for each INSERT would protect only the IDs of rows that were never committed.
  `accept-data-loss` returns sequences to the old disk's state, as it does all data.
