# An INSERT of a global unique key needed the UPDATE privilege

**Found by** a model tester (`clients/missing_update_privilege`).

**Symptom.** On an append-only table, a duplicate key got `42501` instead of `23505`. So did a free key that had a leftover claim.

**Cause.** A writer that finds a claim locks the row that it names, and a row lock needs the UPDATE privilege.

**Fix.** The lock on the claim also returns whether the user has that privilege. Without it, the row is only read. A read finds every row that a lock would, so no duplicate can commit.

**Test.** `GlobalUniqueKeyTest.insertNeedsNoUpdatePrivilege`.

**Limits.** Such an INSERT does not wait for an uncommitted change of the existing row's key, and gets `23505` as it would have before that change. It still gets `42501` where it must keep the existing row:
under REPEATABLE READ, and for ON CONFLICT DO NOTHING if the row appears while the statement runs.
