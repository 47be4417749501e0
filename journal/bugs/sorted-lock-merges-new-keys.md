# A sorted `FOR UPDATE` returned rows out of order

**Found by** a comparison with one PostgreSQL.

**Symptom.** Three rows had the priorities 1, 2 and 3, the first and the last on one shard. `ORDER BY priority FOR UPDATE` waited for a transaction that changed 1 to 9, and returned 2, 9, 3. PostgreSQL returns 9, 2, 3.
A changed row could also push the unchanged later rows of its shard behind those of other shards.

**Cause.** PostgreSQL sorts before it locks, and then returns each row's newest version. The proxy merged the shards' results by those new values, by which they were not sorted.

**Fix.** `SnapshotSortKeys` adds `LATERAL (SELECT priority OFFSET 0)` to the shards' query, and computes the hidden sort keys from it. When PostgreSQL rechecks a changed row, it keeps the old row of that subquery.
The subquery copies only columns, so no expression is evaluated for a row that a later condition excludes. A sort by the shard key or a routing ID is unchanged.

| Rejected | Reason |
|---|---|
| Look up the old version by its primary key | It needs a primary key that has not changed, and the privilege to read it |
| Sort all rows by their new values in the proxy | It needs them all in memory, and still differs from PostgreSQL |

**Cost.** The shards sort the rows instead of reading an index in order. Locking 200,000 rows on two shards took 660 to 740 ms, against 430 to 840 ms for a sort by the shard key (three alternating runs on a busy host).

**Tests.** `WaitingWriteTest.sortedLockKeepsTheOrderOfItsSnapshot`, `returning-order.sql`.

**Still open.** With a LIMIT and a primary key that can change, [the rows are sorted by their new values](limited-lock-skips-row.md). A column that only a subquery of the sort key reads has its new value.
