# The later of two INSERTs of a global key can win (K13)

**Found by** the manual, and confirmed by a model tester. Case: `concurrency/known_k13_later_insert_wins`.

**Symptom.** An INSERT that waits at another unique index loses its key to a later one, and gets `23505`. The key stays unique.

**Cause.** The claim is committed first, and its token was locked only in RETURNING, after the wait.

**Fix.** The cell of the global key, which routing does not need, also calls `check_claim`. Always doing so was the first idea, and is wrong: PostgreSQL fills the indexes in the
order of their OIDs, so an INSERT that waits at an earlier index, such as the primary key, holds no key yet, and the lock would add deadlocks. `ClaimedInsert` therefore asks a shard whether a
local unique or exclusion index follows a global key. With local indexes on both sides, the key is held at either. ON CONFLICT waits before it enters any index, and is unchanged.

**Cost.** One catalog query for each plan, and a second `check_claim` for each row of such a table.

**Test.** `InterleavingTest.waitingInsertKeepsItsKey`. `GlobalUniqueKeyTest` and `EarlyClaimTest` have the other order of indexes.
