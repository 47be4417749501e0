# A move brought back truncated rows

**Found by** a model tester, on 593509b0. Cases: `growth/truncate_twice_resurrects_rows`.

**Symptom.** A transaction inserted into a table that it had created or truncated, and truncated it again. If that followed the checksums, the rows returned
with the cutover.

**Cause.** PostgreSQL truncates such a table in place. The catalog recognizes TRUNCATE by a new file node, and the decoder ignored the Truncate message.

**Fix.** The decoder turns each Truncate message into a DELETE of the attempt's buckets on the target, in stream order.

**Test.** `UserExpressionMoveTest.followsATruncateOfRowsFromTheSameTransaction`.

**Attempts and costs.** Restarting the attempt would have been simpler, but a steady staging job would then stop every move. The claims of a global unique key
also survive the second TRUNCATE; a claim without a row is harmless.
