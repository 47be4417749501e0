# Waiting statements blocked moves

**Found by** a model tester, on 593509b0. Cases: `stress/hot_row_blocks_move`, `growth/advisory_lock_waiter_blocks_move`.

**Symptom.** A busy row failed 30 cutovers, and its waiting writes then got `40001`. A session that waited for an advisory lock stopped every move to the home
shard.

**Cause.** A cutover held the head of a row's queue, and waited for the admitted statements behind it. An import waited for every admitted statement.

**Fix.** A held head passes its turn on. Imports and deletions wait only for statements that can use a table.

**Test.** `UserExpressionMoveTest.movesARowThatTransactionsAndAutocommitStatementsQueueFor` and `movesToAShardWhereASessionWaitsForAnAdvisoryLock`.

**Attempts and costs.** After a hold that is lifted, the held transactions wait for the row on backends instead of in the queue.
