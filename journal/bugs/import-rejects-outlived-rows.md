# An import failed on rows that had outlived a constraint

**Found by** reading the code.

**Symptom.** `import start` got `23514` for a row whose CHECK reads the time or a replaced function. With a `NOT VALID` domain, the first update of such a row's other columns
stopped every later catch-up and the cutover.

**Cause.** The rows are written with COPY, and `session_replication_role` skips no CHECK.

**Fix.** After such an error, the import repeats the transaction with [suspended checks](../copied-row-checks.md), as a move does. The proxy accepts that statement only from the
import's role. Unique keys stay enforced, because the follower relies on their errors.

**Test.** `ImportSafetyTest.importsRowsThatHaveOutlivedAConstraint`.

**Costs.** Such transactions run one at a time, and exclude DDL.

**Two related leads.** A table without stored columns failed with `42601`, as did any client's COPY into it: the proxy sent an empty column list
(`importsTablesWithoutStoredColumns`). For a partitioned reference table, which the cluster does not support, `check` asked for a primary key that the table had
(`startNamesAPartitionedReferenceTableAndCreatesNothing`).
