# ON CONFLICT DO NOTHING locks an existing global key

**Found by** a model tester, on 593509b0. Case: `concurrency/do_nothing_locks_existing_global_key`.

**Symptom.** The statement locked the claim and the row until its transaction ended, so others waited, skipped the row or deadlocked.

**Cause.** `ClaimAcquisition` always locks, because the INSERT runs under the holder's shard key and relies on that row staying.

**Fix.** `ExistingKeys` first reads the claims and their rows without locks, and a row that it finds reserves no key. The INSERT still runs on the holder's shard, which gives
PostgreSQL's errors and its wait for a writer of that row. Testing only whether the row was inserted is not enough: if the holder has changed its key, the row can be skipped or fail
because of the holder's *other* keys. So the holder is read again, and the statement is undone and repeated if it is gone or the INSERT has failed. The next attempt locks.

**Cost.** One more read of the claims for a free key outside the claim-first path. A taken key needs three reads and, in a transaction, a savepoint, instead of two locks.

**INSERT … SELECT and WITH** at first still locked, because only a statement's first step was known to be repeatable. Now any step skips the locks while its attempt can be undone. An INSERT that is about to fail with `23505` still locks.

**Regression.** If the holder was deleted meanwhile, the row was inserted, and then waited for its claim before the attempt was rejected. A rival with that claim waited for the row, and one got `40P01`.
`GlobalUniqueKeyTest` failed once that way. Such a row now takes no claim for the key. `WaitingWriteTest.insertsOfADeletedGlobalKeyDoNotDeadlock` shows it. The cause of that one failure was inferred:
afterwards, six clients ran the test's contended statements about 37,000 times through seven rounds of `shard add` and `shard remove` without a `40P01`.

**Tests.** `InterleavingTest.skippedInsertLocksNoRow`, `skippedInsertOfAQueryLocksNoRow` and `skippedInsertWaitsForTheWriterOfItsKey`.

**A local conflict target.** A model tester found that `ON CONFLICT (tenant, id) DO NOTHING` still locked the skipped row through its other, global key (`skipped_upsert_locks_row`). Such a statement now reserves only the keys
that no row has, which costs two reads. If a row with an existing key is inserted after all, the statement is repeated with locks (`skippedInsertLocksNoRow`).
