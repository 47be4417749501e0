# Some configured defaults did not apply

**Found by** a model tester, on 023f7ff3; also in 593509b0.

**Symptom.** An attached shard ignored `pg_trgm.similarity_threshold`, and answered differently from the others. A configured `search_path` was ignored
everywhere.

**Cause.** Only a fixed list of defaults was stored in each database, and the database's own search path precedes the configuration file.

**Fix.** Each database also stores the entries of extensions and applications, and a list of their names so that a removed entry is reset. Proxies apply
`search_path` at each login.

**Test.** `ServerDefaultsTest.configuredSearchPathApplies` and `customDefaultDoesNotDependOnTheConfigurationFileOfAServer`.

**Attempts and costs.** The first version used ALTER DATABASE, which fails for `pg_stat_statements.max` once that library is loaded, and so stopped every shard.
A model tester found that (`storedDefaultCanBecomeServerWide`). `restart` does not refuse a change of a custom entry: before its library is loaded, `auto_explain.log_min_duration` cannot be told from
one that changes answers.
