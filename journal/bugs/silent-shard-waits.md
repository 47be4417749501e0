# A silent shard held statements forever, or failed reads that did not need it

Found by a model tester: `history/statement_on_silent_postgres_never_ends`, `history/reference_read_fails_with_silent_agent`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A transfer waited for a paused PostgreSQL without end, and kept its locks elsewhere | The agent gave up only with more than 4 requests in progress | Fewer end after 9 s, and a lone COPY after 60 s | `OverloadTest.silentServerEndsASingleTransaction` |
| Reads of a reference table got `53000` while one agent was paused | A read that was in progress had used up its wait when the proxy noticed | It runs once more on an available shard | `StalledShardTest.readsOfAReferenceTableLeaveASilentAgent` |

**Cost.** A pause of over 9 s now gives a lone autocommit write `08007`, where it used to complete late.
