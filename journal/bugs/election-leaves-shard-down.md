# An election left a shard down

Found by a model tester: `forced_switchover_ignored_after_lost_election`, `standby_without_agent_is_elected`.

| Symptom | Cause | Fix |
|---|---|---|
| `switchover --force` did nothing after the elected node was lost during its promotion | The request has the routing table's term, and the record was one ahead | It applies while its term is the published one and no node holds the later term |
| A standby whose agent was down replaced a restarting primary, and nobody served | The agent only ranked the candidates | Such a standby waits for its agent, or for a comparison with the old primary |
| A returning standby stayed unpromotable under steady writes (seen once; its test is simulated) | Its WAL receiver ignored the new name between two timelines, and only an idle standby was reconnected | One that advances without its name is reconnected too |
| `up` failed with "Directory not empty" (seen in a test) | It created a directory for a node whose own had been moved away for a repair | It skips that node |

Releasing a standby whose agent is down was rejected, because that leaves one copy.

A new leader first took every agent for running (`new_controller_elects_standby_without_agent`), and now needs one answer from it.

**Limit.** An agent counts as down after 2.75 s. If a standby is promoted sooner, or loses its agent just after, the shard waits for that agent.

**Tests.** `FailureDetectionTest`, `SupervisorTest.startCreatesNoDirectoryForANodeThatIsBeingRepaired`.
