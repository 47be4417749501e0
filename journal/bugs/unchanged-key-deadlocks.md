# An UPDATE that assigns a global key its own value deadlocks with an upsert

**Found by** a model tester.

**Symptom.** One client saved a row with all its columns, as an ORM does, and another upserted it by its global unique key. They got `40P01` about once a
second. INSERT and DELETE of that key do the same.

**Cause.** The UPDATE locks the row and then the claim, although the key is unchanged, and the upsert locks them in the other order. The upsert also waited for the row while it held a
KEY SHARE lock on it, which blocked a DELETE or a key change by the row's holder.

**Fix.** A write waits for no claim that already names its shard key. If that claim is locked, `UnchangedKeys` reads the committed row with the key outside the transaction, and follows it
to its newest version with `currtid2`. If that version has the key, every rival's row lock finds it, and the claim is not needed. Otherwise the write waits as before. An upsert of one key takes the lock of its update at once.

**Rejected.**

| Option | Drawback |
|---|---|
| The old key from a subquery in RETURNING | It has the statement's snapshot, and so misses a change of the key for which the statement has waited |
| Testing only that a committed row has the key | If another row of the same shard key has taken it, the rival's lock follows the former holder and finds no row. That stores a duplicate |
| Upserts lock the row first | An upsert that finds no row must lock the claim first, so upserts of a new key would deadlock with each other |

**Cost.** Two index lookups for each claim, and two more reads if it is locked. REPEATABLE READ always makes those reads, and an unchanged key then adds no shard to its commit.

**Limits.** These still lock a row before its claim, and so can get `40P01` beside an INSERT of the same key: an UPDATE to a new value, and an INSERT or upsert of a key whose row the transaction has already written.
An autocommit victim is [repeated](deadlocks-without-cycle.md#row-locks-of-several-calls) (`WaitingWriteTest.upsertOfAnUpdatedRowPassesAWaitingUpsert`). One in a transaction block is not (`upsertOfAnUpdatedRowPassesAnUpsertInATransaction`, expected to fail).

**Tests.** `WaitingWriteTest.assignmentOfAnUnchangedGlobalKeyPassesAWaitingUpsert` and `globalKeyThatChangesItsRowBesideAWaitingInsertStaysUnique`.
