# A SERIALIZABLE transaction missed rows through a new index

- **Symptom.** A SERIALIZABLE transaction began with `SELECT 1`. Another session deleted a row and started CREATE INDEX CONCURRENTLY. The transaction then read another table, and later counted 0 rows through the new index instead of 1.
- **Cause.** The build lists the transactions with old snapshots once, and waits for those. It found only the exporter, which the agent ended as soon as the transaction had imported the snapshot. The index lacked the deleted row.
- **Fix.** The agent keeps the exporter while a maintenance statement is in progress on the shard. A build that starts later finds the importer itself.
- **Not affected.** The exporter of a cut and the holder of a constructed snapshot outlast their readers. `RepeatableReadTest` checks all three, and failed only for SERIALIZABLE.
