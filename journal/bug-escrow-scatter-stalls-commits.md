# A write on several shards of an escrow table stalls commits

**Found by** a model tester (`escrow_scatter_lock_stalls_commits`). 593509b0 has it too.

**Symptom.** Four clients decrement rows on two shards, while another repeats an UPDATE or FOR UPDATE of the whole table. COMMITs take 5.3 s.

**Cause.** Inferred from the duration: the repeated statement's cut holds commits until the write has its snapshot, but `EscrowPart.prepareOrdinary` first waits
for reservations, whose commits that cut holds.

**Fix.** None yet.

**Test.** None: it has shown only under load.
