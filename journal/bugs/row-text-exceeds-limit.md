# A row whose text exceeded 1 GB stopped its bucket's move

**Found by** following a model tester's lead. Values of 200 and 300 MB moved, in the copy and in the stream.

**Symptom.** With a `bytea` of 600 MB, every attempt failed with "invalid memory alloc request size". Nothing was lost.

**Cause.** The copy and the checksums used a row's text, which PostgreSQL limits to 1 GB.

**Fix.** `LargeRows` copies each row whose `bytea`, `text` and `varchar` values exceed 32 MB by itself. Chunks of 2 MB go into a large object on the target, which the row's transaction
reads and removes. The checksums use the digest of a string above 64 kB.

**Regression.** The first version took `refcursor` for a string, which stopped every move of such a table. `ExactMoveTest` and a model tester showed that.

**Rejected.** Binary COPY carries the OIDs of user-defined types, and still holds a whole row in the agent's heap. A temporary table needs a privilege that no role has on a shard.

**Cost.** A table with TOAST data and a string column is scanned twice. The target writes a large value twice.

**Limits.** Logical decoding still uses text, so a write of such a value restarts the attempt, whose next snapshot has it. A value of another type has no length that can be read without its text,
and gets no chunks. `pg_dump` fails on the same rows.

**Tests.** `InterruptedMembershipTest.movesARowWhoseTextExceedsOneGigabyte`. `UserExpressionMoveTest.movesABitStringWhoseTextExceedsOneGigabyte` is expected to fail.
