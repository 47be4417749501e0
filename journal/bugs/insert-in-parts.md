# An INSERT or COPY showed its parts

Known as K5 and K32, and confirmed by a model tester: `answers/k5_after_trigger_sees_part_of_insert`, `answers/k32_valid_statements_fail`.

**Symptom.** An AFTER trigger counted only the rows of the first part. A row that referred to a later part got `23503`.

**Cause.** Each part is a statement of its own, at whose end a shard fires triggers and checks foreign keys. PostgreSQL cannot postpone either unless it is declared deferrable.

**Fix.** `WriteReach` tells whether an AFTER trigger could notice the later rows. A second part then gets `0A000`, and COPY uses one batch of up to 8 MB.
The foreign key error becomes `0A000` with a hint, as it already did for COPY.

**Cost.** Loads into such tables must be divided by the client, even if the trigger's final result would be the same.

**Tests.** `divided-inserts.sql`, `CopyTest.afterTriggerSeesAllRowsOrRefusesTheLoad`.
