# A table with a virtual column could be neither restored nor imported

**Found by** a model tester, on PostgreSQL 18 (`import_refuses_virtual_column_with_key`).

**Symptom.** The CREATE TABLE of the cluster's own dump got `0A000`, so `psql` continued without that table. `import check` asked for the primary key that the table had.

**Cause.** Such a table needs a primary key, because PostgreSQL rejects UPDATE and DELETE while a published table's replica identity has a virtual column. `pg_dump` adds that key after the rows.

**Fix.** While `check_function_bodies` is off, as in a dump, the table may lack its primary key, as a reference table may. An import adds the key before the rows, since it applies changes with DELETE,
and its check names a table that has none.

**Cost.** An import copies such a table in one range. Another database's dump can now create one that never gets a key: its UPDATE and DELETE statements and the bucket moves fail until it has one.

**Test.** `SchemaExportTest.dumpRestoresAVirtualColumn` and `ImportSafetyTest.importsVirtualColumnsOfTablesWithAPrimaryKey`. Both need `KILOSHARD_POSTGRES_BIN` at version 18, and are skipped otherwise.
