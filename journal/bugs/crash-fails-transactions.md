# A restart or failover failed transactions

Found by a model fixer, who checked under load the promise that those cause no error. The manual had narrowed it to work that starts during the outage.

## Work that starts during the outage

**Symptom.** Even the narrower promise was broken. Each REPEATABLE READ transaction that began during an unannounced restart of a shard without a standby, or during a slow failover of a silent host, got `40001` on that shard.

**Cause.** Its snapshot waited only for a shard that refused, and that had a standby or a restart notice.

**Fix.** It waits for an unavailable shard as long as statements do, and for a silent one that has a standby.

**Rejected.** Taking the snapshot again when a statement fails: that is right only for the first statement.

**Cost.** At the start of an outage, new REPEATABLE READ transactions wait for up to 5 s even if they use other shards.

**Regression.** A model tester found that each event loop waited once, however long the shard had been down (`repeatable_read_stalls_beside_stopped_shard`). A proxy's loops now share that knowledge.
The first such transaction of a proxy can still wait.

**Tests.** `RestartErrorsTest`: `snapshotWaitsForARestartingShardButNotForAStoppedOne` and `snapshotWaitsForTheFailoverOfASilentHost`.

## Work in progress

Open. In eight kills and stops of a shard or agent under 18 clients, the remaining errors belonged to requests that began at most 15 ms after the signal, except where an agent needed over 5 s to start on the overloaded host.

**Impossible for an open transaction.** Its locks, snapshot and uncommitted rows exist only in the server process that has died, and a standby has no locks to hand over. The proxy could only run the statements again. But
the client has seen their results, and a second run can differ: another session takes a freed row first, or the statement calls `random()` or `nextval`. The transaction must then fail.
`RestartErrorsTest.openTransactionOutlivesTheCrashOfItsShard` is expected to fail.

**Not built for an autocommit write.** `08007` could be avoided if every write stored its request ID and result in its own transaction. That is a new stored format and one more row for each write. Class 08 is the promised answer for an unknown outcome.
