# An upsert during a move updated the outdated copy, and was lost

**Found by** a model tester (`upsert_updates_outdated_copy`). An earlier one had listed it as a lead.

**Symptom.** Of 180 acknowledged `ON CONFLICT … DO UPDATE` increments, 3 were stored. DO NOTHING skipped its row because of the copy of a deleted one.

**Cause.** If a trigger or a volatile value sets a global key, the proxy has no claim for the row. The shard's own index then resolves the conflict against any row
that it stores: a copy of a moving bucket, or a row of an owned bucket that the request had not named to the cutover.

**Fix.** `UnknownKeyGuard` reads the ownership state of the proposed rows' shards before such a statement. If it skipped a row, or updated one outside its only bucket, the guard
registers the updated buckets as written. It then gives `40001` if one of those shards has had rows that it does not own.

**Test.** `SchemaChangeDuringMoveTest.resolvesNoConflictOfAnUnknownKeyAgainstACopy`.

**Attempts and costs.** Such a statement takes two more round trips, and up to four after a conflict. The first version asked all shards if the shard key was
generated or another key was known, and counted every skipped row. A model tester showed that this failed ordinary DO NOTHING beside a random token (`do_nothing_depends_on_all_shards`).
A row whose known key has a holder now needs no check, and a generated shard key gets the guard only in a repetition after a conflict. A conflict with an owned row can get `40001` too while its shard has copies, because a skipped row returns nothing that would tell the two apart.
Returning the updated row's `ctid` to its owner was rejected: an AFTER trigger can change it.

**Still open.** That `40001` beside an owned row (`skipsAConflictOfAnUnknownKeyWithAnOwnedRowBesideACopy`, expected to fail). Two ways to learn the conflicting row were rejected without being built.
A DO UPDATE with a false condition sees it, but locks it, needs the UPDATE privilege and a conflict target, and fires UPDATE triggers. A repetition without ON CONFLICT names the key in its error, but
runs the triggers again, and proves nothing about a volatile value.
