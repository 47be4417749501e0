# Some statements neither applied an escrow reservation nor waited for it

**Found by** a model tester (`escrow_reservation_missed_by_write`).

**Symptom.** A transaction reserved 5, then set the row to 100 by one of the first two statements below, and committed 95. From another session such statements did not wait, and the holder got `40001`.

| Statement | Cause | Fix |
|---|---|---|
| An upsert through a partial or expression index | Its row target was the proposed primary key, since the catalog lists no such index | The conflict target must be the listed index |
| A DELETE that cascades to another row of its table | A statement with a primary key counted as reaching only that row | With a foreign key action that can return to the table, its footprint counts |
| A reference write that cascades to the row, and a write or lock beside a partitioned table | Their written tables were unknown, and such writes do not wait | The planner flags those that are known to reach an escrow table |
| A FETCH that calls a VOLATILE function, or locks the row | Only statements applied reservations | A fetch does too |

**Cost.** Those statements wait for all reservations of those tables in their buckets.

**Regression.** At first they waited for every escrow table, and a model tester got `40P01` between transactions that shared none (`escrow_unrelated_deadlock`). The wait now covers only the tables that the statement reads
(`referenceDeleteWaitsForNoReservationOfAnUnrelatedTable`). Those are unknown if it calls a function that reads tables, or cascades to a partitioned table or one with a trigger. Such a statement does not wait, as before,
and a reservation that no longer fits gets `40001`.

**Damage.** The column is off by the transaction's own increment. Nothing marks such rows.

**Tests.** `EscrowTest.reservationPrecedesItsTransactionsIndirectWrite`, `indirectWriteWaitsForAReservation` and `volatileFunctionOfAnOpenCursorSeesALaterReservation`.

**The home shard.** The test failed in one full run, after earlier tests had moved buckets. None of its four keys was on the home shard otherwise.
There, a reference write is addressed to bucket 0, so it waited for no reservation in other buckets. It now reaches all buckets, and the test has twelve keys.
`EscrowTest.deleteThatAlsoCascadesToPartitionsWaitsForAReservation` is the expected failure for the writes that still do not wait.
