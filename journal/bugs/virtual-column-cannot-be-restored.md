# A table with a virtual column could be neither restored nor imported

**Found by** a model tester, on PostgreSQL 18 (`import_refuses_virtual_column_with_key`).

**Symptom.** The CREATE TABLE of the cluster's own dump got `0A000`, so `psql` continued without that table. `import check` asked for the primary key that the table had.

**Cause.** Such a table needs a primary key, because PostgreSQL rejects UPDATE and DELETE while a published table's replica identity has a virtual column. `pg_dump` adds that key after the rows.

**Fix.** While `check_function_bodies` is off, as in a dump, the table may lack its primary key, as a reference table may. An import adds the key before the rows, since it applies changes with DELETE,
and its check names a table that has none.

**Cost.** An import copies such a table in one range.

**Test.** `SchemaExportTest.dumpRestoresAVirtualColumn` and `ImportSafetyTest.importsVirtualColumnsOfTablesWithAPrimaryKey`. Both need `KILOSHARD_POSTGRES_BIN` at version 18, and are skipped otherwise.

## A dump that never adds the key (partly open)

**Found by** a model tester, as a regression of that fix (`keyless_virtual_table_stops_moves`). Another database's dump created such a table without a key, and a later session could shard it.
UPDATE and DELETE got `42P10` without a hint, no shard could delete moved rows, and `shard remove` waited.

**Cause.** At CREATE TABLE, nothing shows whether a key will follow.

**Fix.** Outside a restore, the table's placement cannot change until it has the key, so an unsharded one affects only moves of bucket 0. UPDATE and DELETE get `0A000` with a hint, and `status` and the progress line of `shard remove` give the same hint.

**Open.** The restore itself still reports nothing, and the table accepts no UPDATE or DELETE until it has a key. Undoing the first fix was rejected: a restore of the cluster's own dump would again omit the table and its rows.

**Tests.** In `SchemaExportTest`, on version 18: `keylessTableWithAVirtualColumnCannotBeShardedAfterItsRestore`, `writeOfAKeylessTableWithAVirtualColumnGetsAHint`,
`statusHasAHintWhileAKeylessTableWithAVirtualColumnBlocksAMove`, and `restoredKeylessTableWithAVirtualColumnAcceptsDelete`, which is expected to fail.
