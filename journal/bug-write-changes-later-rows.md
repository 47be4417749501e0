# A waiting write changes rows that were committed after it began (K6)

**Found by** the manual, and confirmed by a model tester. Case: `concurrency/known_k6_write_changes_later_rows`.

**Symptom.** A DELETE by a column that does not route waits for a row, and then also deletes a row that was inserted meanwhile. So did a write on all shards.

**Cause.** A write's reply reported the commits up to its end, including the one that it had waited for. The proxy then repeated the statement with a new snapshot.
`LocateRowsOperator` also repeated it whenever a candidate was missing.

**Fix.** `SnapshotProbe`, which served only cuts, now finds out when any validated write has its snapshot, and the reply reports the commits up to then. Without one, the
shards have done what PostgreSQL does, so located rows need no second read. A missing candidate matters only if its key can change and its shard key still has a match.
Pipelines keep the old rule, because their later statements must see what an earlier one waited for.

**Cost.** A validated write that runs over 6 ms causes a query of its backend's state, and more at growing intervals until it has a transaction ID or waits.

**What remains.** The statement still takes a new snapshot if a conflicting transaction commits before the probe has seen its wait, or so shortly before the statement that the 10% tolerance for clock rates covers the gap; if it queues in the agent behind another
waiter or a reservation; or in the case of a changeable key above. The result is that of a statement that arrived later. `InterleavingTest.queuedDeleteKeepsALaterRow` is expected to fail.

**Test.** `InterleavingTest.waitingDeleteSeesNoLaterSnapshot`. `LocateRowsTest.updatesAllMatchingRowsOfTransactionThatCommitsBeforeItsWrite` asserted the bug, with a row lock.
It now delays the write's snapshot with a table lock.
