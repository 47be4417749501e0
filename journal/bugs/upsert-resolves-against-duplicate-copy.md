# An upsert acted on a move's copy beside the holder of its key

**Found by** a model tester (`upsert_resolves_against_duplicate_copy`).

**Symptom.** A moving row was deleted, and a row of the target took its global key. `ON CONFLICT DO UPDATE` on that key was then acknowledged and lost, skipped, or got `23505`.

**Cause.** The import stores the outdated copy beside the new holder, and PostgreSQL resolves the conflict against the first of the two. The proxy looked for copies only if a key had no holder.

**Fix.** Each updated row must have the shard key of a holder. If a holder was not updated, its shard must have no second row with its key. Otherwise the statement gets `40001`.

**Rejected.** The import cannot skip the conflicting row: the other one can be the outdated copy of another move.

**Cost.** One more round trip if the condition of DO UPDATE is false. The `40001` lasts until the move has applied the deletion.

**Test.** `SchemaChangeDuringMoveTest.upsertActsOnNoCopyThatWasStoredBesideTheHolderOfItsKey`.
