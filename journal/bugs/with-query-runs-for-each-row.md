# A WITH query ran again for each row

Found by the long `DifferentialTest`, in which one generated query ran for over 120 s.

**Symptom.** A query that read a WITH entry in a correlated subquery took minutes. `WITH n AS MATERIALIZED (… WHERE code ~ '^[0-9]+$') SELECT … WHERE code::int > 5` failed with `22P02`.

**Cause.** `StepWriter` replaced each reference by the entry's text as a plain subquery. PostgreSQL computes an entry once, and by itself, if it is MATERIALIZED or has two references.
As a subquery it ran for each outer row, and got its reader's conditions before its own.

**Fix.** Such a reference becomes a subquery with a MATERIALIZED entry of its own.

**Cost.** As in PostgreSQL, a reader's condition no longer reaches an index inside such an entry. NOT MATERIALIZED restores that.

**Test.** `materialized-entries.sql`. A version with a time limit failed on a busy host, where reports have idle priority, so the test observes the order of the conditions.
