# A domain's sequence default made all later DDL fail

**Found by** a model tester, on 593509b0. Cases: `answers/domain_default_stops_ddl`.

**Symptom.** Every schema statement got `42P01`.

**Cause.** The schema query cast the name in `pg_type.typdefault`, which is printed once, to `regclass`.

**Fix.** It prints the stored expression.

**Test.** The last lines of `ddl/sequences.sql`.
