# A query of 13 or more tables got `40001` beside one writer

**Found by** a model tester (`clients/query_of_many_tables_fails`).

**Symptom.** `SELECT (SELECT count(*) FROM t0), …, (SELECT count(*) FROM t19)` failed in 10 of 30 executions while one client inserted into `t0`.

**Cause.** A repeated attempt's cut covers the tables that earlier attempts have reached. Each attempt ended at the next table, and a statement has 12.

**Fix.** Such an attempt does not count. After two of them, a query whose cut is exported takes it for all tables. Its next executions start with the tables that it has read.

**Cost.** That cut holds all commits for one round trip. A statement that writes, or follows a write, still needs an attempt for each table, since its cut holds commits for longer.

**Test.** `WriteStepIsolationTest.queryOfManyTablesEndsBesideTransfers`.
