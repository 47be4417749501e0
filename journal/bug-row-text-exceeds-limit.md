# A row whose text exceeds 1 GB stops its bucket's move (open)

**Found by** following a model tester's lead. Values of 200 and 300 MB moved, in the copy and in the stream.

**Symptom.** With a `bytea` of 600 MB, every attempt fails with "invalid memory alloc request size", which `status` shows. Nothing is lost, and the move ends once the row is gone.

**Cause.** The copy, the checksums and logical decoding all use a row's text, which PostgreSQL limits to 1 GB. `pg_dump` fails on the same row.

**Not attempted.** All three would need a binary or chunked form.

**Test.** `InterruptedMembershipTest.movesARowWhoseTextExceedsOneGigabyte`, expected to fail.
