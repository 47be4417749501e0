# A statement that wrote or locked saw half a transaction

Found by a model tester. Cases: `concurrency/read_after_write_step_sees_half_transfer`, `concurrency/one_shard_write_step_sees_half_transfer`.

**Symptom.** Beside transfers, 22% of the sums after a write in WITH were wrong, and 55% of those that a one-row UPDATE stored.

**Cause.** `ReadValidator` skipped every step after the first write or lock, and every write on one shard.

**Fix.** Each step that scans rows which the statement neither writes nor locks (`SCANS_UNLOCKED_ROWS`) is validated against all others. A statement with several steps has a
savepoint in a transaction block, and a validated autocommit write runs in a transaction. If a write lies between two reads, the next attempt keeps its cut across it.

**Rejected design.** Validating every step against all earlier ones. Two transfers in one statement each would then reject each other, and the next attempt's cut would hold the
commit for whose row lock it waits. A step that scans only its own target rows may see them newer, as in PostgreSQL. On several shards it is validated against itself.

**Cost.** A savepoint and its release for such statements in a transaction block, and a cut beside concurrent commits on their tables. The flag stays in the proxy, because
agents of the earlier release reject unknown flags.

**Test.** `WriteStepIsolationTest`.
