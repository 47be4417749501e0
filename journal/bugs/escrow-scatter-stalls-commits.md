# A write on several shards of an escrow table stalls commits

**Found by** a model tester (`escrow_scatter_lock_stalls_commits`). 593509b0 has it too.

**Symptom.** Four clients decrement rows on two shards, while another repeats an UPDATE or FOR UPDATE of the whole table. COMMITs take 5.3 s.

**Cause.** The repeated statement's cut holds commits until the write has its snapshot, but `EscrowPart.prepareOrdinary` first waits for reservations, whose commits that cut holds.

**Fix.** Such a write gives up its cut before it waits. It also suspends new reservations on its rows until 500 ms after its attempt, so the next attempt finds none. Increments meanwhile run as ordinary updates.

**Rejected.** Not waiting for the reservations would fail their commits with `40001`.

**Test.** `WaitingWriteTest.writeOfWholeEscrowTableHoldsNoCommitThatItWaitsFor`.
