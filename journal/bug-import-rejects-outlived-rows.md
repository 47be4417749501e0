# An import failed on rows that had outlived a constraint

**Found by** reading the code.

**Symptom.** `import start` got `23514` for a row whose CHECK reads the time or a replaced function. With a `NOT VALID` domain, the first update of such a row's other columns
stopped every later catch-up and the cutover.

**Cause.** The rows are written with COPY, and `session_replication_role` skips no CHECK.

**Fix.** After such an error, the import repeats the transaction with [suspended checks](copied-row-checks.md), as a move does. The proxy accepts that statement only from the
import's role. Unique keys stay enforced, because the follower relies on their errors.

**Test.** `ImportSafetyTest.importsRowsThatHaveOutlivedAConstraint`.

**Costs.** Such transactions run one at a time, and exclude DDL.

**Wrong guesses.** A table without columns was imported correctly, and `check` names a partitioned reference table, which the cluster does not support. Both now have a test.
