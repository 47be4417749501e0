# An attached server's own settings omitted rows

**Found by** a model tester, as a lead.

**Symptom.** With `gin_fuzzy_search_limit = 1` in an attached server's configuration, a query on a GIN index counted 603 of 900 rows, without an error. Its `lock_timeout` failed statements on that shard alone.
`session_replication_role = replica` applied too, which disables triggers and foreign keys.

**Cause.** Each database stored only the defaults that decide how values are read and printed.

**Fix.** At each activation it also stores PostgreSQL's default, or the configured value, of ten parameters that can omit rows, skip checks or fail a statement.

**Rejected.** Resetting every parameter would undo the server's tuning. Adding them to the uniform defaults would make `restart` refuse existing clusters, whose shards have no stored value.

**Costs and limits.** A configured value of these parameters now takes effect when the agent restarts, and ALTER SYSTEM no longer changes them.

**Parameters of extensions.** With `pg_trgm.similarity_threshold = 0.9` on the attached server, a query counted 603 of 900 rows again. Such a default is unknown until its library is loaded.
The agent now loads the trusted extensions whose parameters the server sets, and stores their built-in values. Loading any library was rejected, because some end the session unless they are preloaded.
`shard add --attach` refuses the remaining names, such as an application's, since no value can make a parameter undefined again. One that is set after the attachment still applies on that shard alone.

**Tests.** `LifecycleTest.attachesOperatorsServerOnlyIfSuitable` and `ServerDefaultsTest.serverCannotChangeADefaultThatAffectsResults`.

**Regression.** `pg_settings` then showed the source `database` for these defaults, which `ServerStateTest.settingsViewShowsTheSession` caught. A stored value that equals the built-in one now shows `default`.
