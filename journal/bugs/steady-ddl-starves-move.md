# Steady DDL restarted a move forever

**Found by** the manual.

**Symptom.** If a change such as SET NOT NULL or a new partition came more often than an attempt takes, the buckets never moved.

**Cause.** Each such change discards the attempts, and nothing limited that.

**Fix.** After three restarts over `move_ddl_restart_millis`, the source's `DdlHold` opens a marker connection until it has no attempt left. A proxy looks for
markers before a schema change takes its first lock (`MoveWait`). An attempt still checks the catalog, so a proxy of an earlier release only delays the move.

**Test.** `InterruptedMembershipTest.steadySchemaChangesWaitForAMoveThatTheyKeepRestarting`.

| Option, compared by reasoning | Verdict |
|---|---|
| A lock on the source that DDL needs | The waiting DDL has a transaction ID and has written every bucket, so the slot and the cutover would wait for it |
| A hold for one attempt | A change that begins between two attempts restarts the second |
| Smaller attempts | Each still scans every table |
| A hold from the first restart | An ordinary deployment would wait for a move of hours after its first migration |

**Costs.** Most schema changes make one more round trip to every shard. During a hold they wait for as long as the moves take, and get `55P03` after a write in their transaction.
