# Statistics views for the whole cluster

`pg_stat_activity`, `pg_locks` and `pg_cancel_backend` got `0A000`, `status` named blockers by transaction ID while `query cancel` needed a PID, and
`postgres_exporter` reported a scrape error. A session's state is spread over its proxy (the statement), the agents (queues for rows and backends) and the shards (locks).

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who evaluates the query | One shard, over a JSON parameter, as for `pg_settings` | The proxy would need PostgreSQL's expressions. A scatter of the real views shows pooled backends and rewritten statements, and no idle session |
| How a backend gets its client's PID | Requests already carry a random session ID. The gathering proxy joins on it | Sending the PID or setting `application_name` costs every request |
| `pg_terminate_backend(pid)` under any WHERE | The function raises a notice for each PID, and the proxy delivers the signals before it returns the rows | Hidden result columns fail under aggregates. Running the filter first needs a planner for each query shape |
| `pg_stat_statements` | Counted in each proxy loop, by the text or its literal template | The extension needs a preload, and counts shard statements: a batch as one, a scatter as 64, a cached page as none |
| The plan of the slowest shard | A read runs again under EXPLAIN ANALYZE | `auto_explain` would need no second run, but must be loaded by a superuser into shared backends |
| Latency for each shard | A histogram in the agent | In the proxies it is 300 × 64 × 11 series |

Only the chosen designs were built, apart from the document's first format.

Agents keep 100 notices of a reply, which would have dropped signals without an error. These notices have their own limit, and the test terminates 120 sessions.
The query runs on a shard that has answered the gathering, if the home shard has not.
Signalling a shard's own process first gave `42501`, and the agents' snapshot holders were listed as idle in transaction. Together they failed the usual statement that terminates idle transactions.

## Size

300 simulated proxies, with eight distinct statements, on a host with a load average of 50 on 32 CPUs:

| Sessions | Format | Document | Decoding the replies | Building it | The shard's query |
|--:|---|--:|--:|--:|--:|
| 30,000 | One object for each row | 16 MB | 40-60 ms | 110-150 ms | Not measured |
| 30,000 | Columns, and a dictionary of texts | 3 MB | 35-45 ms | 55-75 ms | 0.55-0.7 s |
| 300,000 | One object for each row | 160 MB | 0.4-0.55 s | 1.1-1.5 s | Not measured |
| 300,000 | Columns | 30 MB | 0.35 s | 0.6 s | 5.9-6.6 s |

The last column includes sending the document from a client. On a real cluster of 2 proxies, 4 shards and 2,001 sessions, a query took 46-139 ms, and terminating 2,000 sessions 0.25 s.

## Cost on the request path

One hash lookup and eight counters for each statement. In a loop they take 26 ns. A text that has no template and is new costs 3 µs, for its tokens.

The proxies of 01462cb1 and of fda597a9 each served half of one run of the main job, at 16,000 operations a second, and changed places between runs. CPU µs of the event loops for each statement:

| Protocol | Before | After |
|---|---|---|
| Prepared | 62.9, 59.1, 54.3, 39.8 | 64.4, 59.3, 55.2, 39.1 |
| Simple | 48.5, 52.6 | 49.4, 55.7 |

The pairs differ by -1.8% to +5.8%, which on that host does not resolve 1%. A profile does: the added code has 32 of 3,415 samples of Java code with prepared statements, and 48 of 5,864
with the simple protocol, mostly cache misses in the lookup. The loops spend 64% of their time in user mode, so that is about 0.6% of a proxy's CPU.

## Users

Every node polls its configuration file, and applies a content that it has read twice, so that a half-written file removes nobody. A command that pushes users would leave the files
outdated for the next restart. Agents only add roles: the index feed and the proxies' own statements run as the first migration user, and a shard's password is derived from the secret anyway.
A change of `access` still needs restarts, because pooled backends keep the role of their login.
