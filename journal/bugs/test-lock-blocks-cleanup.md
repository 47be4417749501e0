# A test's lock blocked the cleanup of the previous test's move

`UserExpressionMoveTest.comparesATableThatForeignKeyActionsKeepChanging` timed out in two of five full runs. It locks a table directly on the target, to stop its move at that table.
The guesses were a stalled copy, or a changed order of tables. The target's log instead had a lock timeout of a DELETE every 220 ms, and no slot was created.

The preceding test had moved the bucket away from that shard, and ended without waiting for the deletion of its rows. That deletion starts after a second, and covers the tables that exist then.
If the next test reached its LOCK within that second, the lock blocked the deletion, the deletion blocked the import, and the test waited for the import. `status` names that wait.

Taking the lock, moving the bucket away and moving it back gives the same log every time. A bucket must not return before its old rows are gone, so the system is right.
The tests that lock a shard's table now wait for earlier deletions first. `ExactMoveTest` and `ChangeStreamTest` could have taken an earlier deletion's lock wait for that of their own move.
