# The later of two INSERTs of a global key can win (K13)

**Found by** the manual, and confirmed by a model tester. Case: `concurrency/known_k13_later_insert_wins`.

**Symptom.** An INSERT that waits for another lock loses its key to a later one, and gets `23505`. The key stays unique.

**Cause.** The claim is committed first, and its token is locked only in RETURNING, after the wait.

**Fix.** None yet. The lock cannot move into VALUES, whose cells must stay literals for routing. Falling back to the transactional path at the first wait is
untried.

**Test.** `InterleavingTest.waitingInsertKeepsItsKey`, expected to fail.
