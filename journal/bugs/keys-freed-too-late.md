# A row took a global key that its statement freed too late

**Found by** a model tester, in a comparison with one PostgreSQL.

**Symptom.** An UPDATE swapped the global unique keys of rows on different shards, where PostgreSQL gives `23505`. An INSERT took a key whose holder a later row's BEFORE trigger, or any AFTER trigger, deleted.
The stored keys were unique, so no data needs a repair.

**Cause.** PostgreSQL checks each row as it writes it. Claims are checked after all rows and triggers, when those keys are free.

**Fix for UPDATE.** PostgreSQL's outcome for a chain of keys depends on its scan order, but a cycle always fails. `OldKeys` wraps one value of the SET list in a call that stores the row's old digests in a
transaction-local setting, and RETURNING reads them. `KeyCycles` links each old digest to the new one. An UPDATE of one bucket, or with constant keys, is unchanged.

For `SET (…) = (SELECT …)` that call is the OFFSET of a wrapping query, which is evaluated even if the subquery has no row. If a trigger can assign the key, a constant is wrapped too;
an untyped one gets the column's type from an ELSE branch. The WHERE clause would not do, because a join can evaluate it for all rows before the first is written.

| Rejected source of the old keys | Reason |
|---|---|
| The claims | A changed key leaves its claim, so a valid swap through temporary values would look the same |
| The committed row versions | They lack the transaction's earlier writes |
| A subquery in RETURNING | After a wait it returns the snapshot's version, and not the replaced one |

**Fix for INSERT.** The reservation already finds each key's holder. The key now stays unavailable, unless a BEFORE trigger can delete rows and an earlier row has the holder's bucket.
If the key is not known beforehand, such a trigger gives `0A000` under [the condition for upserts](small-client-differences.md).

**Cost.** One more digest for each row and key of such an UPDATE, and up to `intermediate_result_bytes` of the proxy's heap. One more read of the claims for an INSERT with such a trigger and an unknown key.

**Test.** `freed-keys.sql`, and the three `updateRejectsASwap…` tests of `OpenDifferencesTest`.

**Still open.** These commit valid rows too:

- A swap by a trigger while SET has no value that CASE can wrap: only DEFAULT, a row constructor, an untyped value for an array element, a field or an interval with a modifier, or the shard key.
- A cycle beyond the first 100,000 changed keys, with the default size limit.
- An UPDATE or DO UPDATE whose AFTER trigger deletes the holder, and an INSERT whose trigger does so while a shard key is volatile. `updateRejectsAKeyThatAnAfterTriggerFrees` is expected to fail.

A refusal for the AFTER trigger was considered: a taken key whose claim names another shard key that the statement has written. An earlier UPDATE leaves such claims too, so it would refuse valid statements.
