# The figures at full size up to the third release

The manual had these figures until [the runs with timestamps](full-size-with-timestamps.md) replaced them. [Many machines](many-machines.md#12-the-fourth-series) names their builds. Each is one run unless it has a range.

| Role | VMs | Each runs |
|---|---|---|
| Database | 64 of 7 cores, and 8 to add | One agent and one shard. With standbys, also a neighbour's standby, and `agent_event_loops` is 2 |
| Proxy | 50 of 7 cores | 6 proxies with one event loop each, and a generator |
| Control | 8 of 4 cores | An ID server. Three have ZooKeeper, and two a controller |

A cluster starts with 2 million orders and is not rebalanced. Standbys and TLS are off unless stated.

## Scaling

The last 20 s of a closed loop of about a minute, from a cold start. The eight small clusters ran at once on the same VMs, with 36 proxies each.
CPU time is in µs per operation, and includes compilation.

| Shards | Connections | ops/s | PostgreSQL | Agent | Proxy | Generator | Tunnel | Packets | Echo p50 / p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 8, range of eight | 1,728 | 52,942 to 111,202 | 59 to 102 | 46 to 87 | 98 to 155 | 33 to 46 | 62 to 108 | 2.2 to 2.5 | 4 to 5 / 13 to 44 |
| 64 | 7,200 | 295,149 | 120 | 141 | 207 | 53 | 179 | 3.5 | 3.5 / 39 |
| 64 | 14,400 | 312,254 | 117 | 138 | 217 | 51 | 175 | 3.9 | 4.0 / 42 |
| 64 with standbys and TLS | 7,200 | 222,856 | 175 | 206 | 318 | 76 | 238 | 4.6 | 3.6 / 42 |

The slowest database VM sets the rate. With 14,400 connections it lost 45% of its CPU time, its agent used a whole core, and the echo to it had a p99 of 282 ms.
The median VM was 36% busy. [Fewer connections to the agents](packets-per-operation.md) do not lower the CPU time.

A cold start at full load causes errors: 33,470 of `53000` and 7,744 of `53300` in that run's first 45 s.

## Growth and DDL

`shard add` from 64 to 72 shards, beside `bench verify` and its DDL every 3 s. ADD COLUMN on `orders`, CREATE TABLE and CREATE INDEX ran during the moves.

| Offered ops/s | Connections | Time | p99 of a second: before, highest during | Errors of the main job | The three DDL statements | Operations checked by `bench verify` |
|--:|--:|--:|--:|--:|---|--:|
| 218,500 | 10,000 | 104 s | 196 ms, 15 s | 901 | 2.7 to 5.2 s each | 36,860; 13 failed |
| 260,000 | 12,000, and as many spare | 127 s | About 175 ms, 56 s | 55,893 | CREATE TABLE got `40001`, so the index had no table | 27,672; 40 failed |

The first row's p99 is the median generator's, because one generator's VM had a backlog throughout. In both runs, throughput held until the ADD COLUMN, so the effects of DDL and moves are not separated.
The agents of the busiest listings then got three to four times the page requests, and rejected statements.
Waiting pages then occupied the generators' connections. **Add shards well before the peak, and keep the application's connections few.**

## Faults

With standbys and TLS, at 156,000 ops/s through 12,000 connections and 54,000 spare ones. A shard's, a proxy's and a control machine were each paused, partitioned, delayed by 50 ms and cut from power.
The audit passed, `bench verify` found no violation in 85,047 operations, and only the three lost primaries failed over.

| Second | Fault of a shard's machine | Election after, s | Write pause of its primary, s | Of the shard whose standby it has, s |
|--:|---|--:|--:|--:|
| 26 | Pause of 5 s | 0.8 | 1.40 | 1.16 |
| 44 | Partition of 5 s | 0.8 | 1.97 | 1.14 |
| 62 | Power loss | 0.8 | 2.96 | 1.31 |

**The cluster was overloaded from the fourth second on, and did not recover.** One shard's VM lost 50% of its CPU time and rejected statements. The run served 61,000 ops/s with 471,000 errors,
and writes also paused between the faults, for up to 7.6 s. The plot therefore shows a backlog, not the faults.

![p99 of affected and unaffected requests through twelve faults](../docs/images/fault.svg)

On 8 shards at 33,000 ops/s, the same three faults paused writes for 1.39, 1.39 and 1.63 s. The other requests had no error, and a p99 of about 470 ms instead of 70 in the second of each fault,
because writes wait for the lost agent's page leases.

## IDs and variants

| Case | Result |
|---|---|
| 200,000 ID requests a second for 20 s, through a pause, a partition and a power loss of ID servers' machines; three runs | No error, and no duplicate within a generator. p50 3.7 to 3.9 ms, p99 24 to 28 ms, p99.9 55 to 61 ms. The echo had 2.4 to 2.7, 17 to 19 and 38 ms |
| `long-tail` with 1 million orders, 40 s from a cold start with 4,800 connections | 159,013 ops/s, 3 errors. Per operation, 1.42 request packets from proxies and 0.43 between agents |
| `marketplace` | No result on 64 shards, because a VM was lost. On 8 shards, 10,490 ops/s with 160 errors, and a p99 of 1.6 s for `place_order` |

## Since 593509b0

Two clusters: commit 0d72f64d, and a later build with two fixes ([1](bugs/slow-refresh-never-catches-up.md), [2](bugs/redirect-after-long-wait.md)).
The second had faster VMs, so the columns do not show what the fixes gain. [The journal](where-the-time-goes.md) shows where the time goes.

| Load | 0d72f64d | With the fixes |
|---|---|---|
| Closed loop, 7,200 connections, warm | 338,000 ops/s | Not measured |
| Errors in the first 15 s of its cold start | 8,509 | 2,934 |
| Closed loop, 14,400 connections | 155,000 ops/s | 348,000 to 521,000 ops/s |
| `shard add` to 72 shards, and DDL, at 145,000 ops/s | 96 s, 606 errors, waits of up to 24 s | 58 s, no error, waits of up to 10 s |

Pages that the shared cache cannot serve in time read a [cut](../docs/fences-and-cuts.md#cuts) at the measured commit, which delayed their table's commits on all shards. They now [read at a timestamp](../docs/isolation.md#reads-at-a-timestamp), which is not measured at this size.
**Keep the application's connections few, and add shards at low load.**
