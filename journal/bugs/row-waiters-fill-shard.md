# Waiters for one row made a shard reject everything (C2)

**Found by** reading the code behind contradiction C2: one document said that a wait for a row is never rejected, and another that a shard holds 16,384 requests. No case shows it.

| Symptom | Cause | Fix | Test in `OverloadTest` |
|---|---|---|---|
| With 16,384 statements behind one locked row, every other statement of the shard got `53300` until the lock was released | A wait for a row has no timeout, and counted against the common limit | Such waiters have a limit of their own | `waitersForOneRowCauseNoRejectionOfOtherStatements` |
| A full shard rejected the next statement of the transaction that the others were waiting for | Only commits, rollbacks and cancellations were exempt | One statement of each transaction that is open on the shard is exempt too | `fullShardRunsTheNextStatementOfAnOpenTransaction` |
| The first test stopped the agent's event loop for over 9 s, and its connection was lost | A waiter without a lock query is probed at once, and each probe started the next one recursively, with a scan of all earlier waiters | A loop over a set of the unprobed waiters | The first test; it showed this in one of two runs |

The third bug was hidden at first: it made the test below fail as expected, for the wrong reason.

**Open.** The 16,385th waiter for the rows of one shard gets `53300`. An agent's memory needs some limit. The proxy could hold the excess and send it again,
but such a statement would be in no queue, and invisible to `lock_timeout` and the deadlock detector. That design made deadlocks of advisory locks hang, so it was not built here.
`everyWaiterForARowIsServed` is expected to fail.
