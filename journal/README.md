# Journal

One entry for each key decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its
time. The [manual](../README.md#manual) describes today's.

## Correctness

| Entry | Conclusion |
|---|---|
| [isolation](isolation.md) | Fences, validation by age, and cuts on logical clocks. Retained snapshots fail at the user's commit rate |
| [page-cache-isolation](page-cache-isolation.md) | A page waits for published pending writes, and then queries their shard |
| [reference-locks](reference-locks.md) | Shared locks on one copy, exclusive locks on all |
| [commit-protocol](commit-protocol.md) | The decision is stored on a participant, and the proxy stores nothing |
| [commit-recovery](commit-recovery.md) | Agents resolve prepared transactions and find deadlocks without a coordinator |
| [one-round-commit](one-round-commit.md) | All parts prepare at once, unless a row is contended or the host is busy. The client does not wait for COMMIT PREPARED |
| [commit-cpu](commit-cpu.md) | Cheaper bookkeeping, and why transfers stay at the first release's rate |
| [commit-hot-rows](commit-hot-rows.md) | The contended shard decides, and flushes after it unlocks |
| [transaction-pools](transaction-pools.md) | Backends are kept for the transactions that hold the most shards |
| [short-reads-on-cuts](short-reads-on-cuts.md) | Short reads hold commits instead of importing snapshots |
| [id-scheme](id-scheme.md) | Leased segments of time; the clock is only a hint |
| [failover](failover.md) | Stock streaming replication, with commits waiting for all promotable standbys |
| [stale-disk-detection](stale-disk-detection.md) | Commit counters, remembered by proxies, agents, ZooKeeper and partner shards |
| [metadata-start-gate](metadata-start-gate.md) | A ZooKeeper member votes only after it has caught up |
| [internal-calls](internal-calls.md) | No secret passes through a client's backend |
| [history-checker](history-checker.md) | `bench verify`, what it found, and what it misses |
| [independent-check](independent-check.md) | A separate checker found two defects of global unique keys |
| [upstream-review](upstream-review.md) | Wrong assumptions found by reading PostgreSQL's and ZooKeeper's sources |

## SQL

| Entry | Conclusion |
|---|---|
| [sql-parser](sql-parser.md) | An own parser, for exact spans and bounded cost |
| [distributed-planner](distributed-planner.md) | Shards evaluate every expression; the proxy only routes and merges |
| [plan-tree](plan-tree.md) | One tree of operators; a page is read before its join, and a write locks only the shards with matching rows |
| [global-unique-keys](global-unique-keys.md) | A claim commits before its row, and a rival revokes its token |
| [plan-cache](plan-cache.md) | Inlined literals become parameters of a shared plan |
| [offset-paging](offset-paging.md) | A rank search whose last round proves itself |
| [schema-changes](schema-changes.md) | Run the DDL, read the resulting schema, and roll back if it breaks a rule |
| [client-sessions](client-sessions.md) | The proxy holds session state, so backends are shared |
| [functions-and-triggers](functions-and-triggers.md) | A body is accepted if it provably stays in its bucket |
| [schema-export](schema-export.md) | `pg_dump` and `schema.rb` keep the placement |
| [regression-suite](regression-suite.md) | PostgreSQL's own tests found no wrong rows, and 40 other differences |
| [locale](locale.md) | Unicode case rules with code point order by default |
| [shard-local-answers](shard-local-answers.md), [silent-differences](silent-differences.md) | Each documented difference from PostgreSQL became exact or refused |

## Moves and operations

| Entry | Conclusion |
|---|---|
| [move-protocol](move-protocol.md) | Logical replication, with the source's release as the commit point |
| [exact-moves](exact-moves.md) | Text under fixed settings, with checksums before the cutover |
| [copied-row-checks](copied-row-checks.md) | A copy suspends CHECK constraints inside its transaction |
| [ddl-during-moves](ddl-during-moves.md) | Every step of a move checks the layout version |
| [ddl-under-load](ddl-under-load.md) | A schema change invalidates only the plans and pages of its tables |
| [ddl-during-growth](ddl-during-growth.md) | Moves follow ADD COLUMN, DROP TABLE and TRUNCATE, and a join locks the catalog late |
| [move-throttle](move-throttle.md) | Moves use spare CPU time, and yield to late statements |
| [placement-by-load](placement-by-load.md) | Plans use measured load and capacity |
| [backups](backups.md) | A restore point pauses commits for two round trips |
| [online-import](online-import.md) | A parallel copy and logical replication, keeping the IDs |
| [stored-formats](stored-formats.md) | An agent migrates a shard when it activates it |
| [message-schema](message-schema.md) | Protocol Buffers, with a negotiated version |
| [local-cluster](local-cluster.md) | A supervisor that survives any kill and leaves nothing behind |

## Speed

| Entry | Conclusion |
|---|---|
| [baseline](baseline.md) | The figures of earlier commits |
| [shapes](shapes.md) | 28 statement shapes reach 0.45 of one PostgreSQL |
| [benchmark-method](benchmark-method.md) | Every answer is checked, and peers get their best configuration |
| [ablation](ablation.md) | What each default gains by itself |
| [release-performance](release-performance.md) | The first release's figures on one host |
| [combined-reads](combined-reads.md) | A batch's executions of one query run as one statement |
| [agent-tier](agent-tier.md) | One more hop buys batching and a constant backend count |
| [batch-pacing](batch-pacing.md) | How long a statement may wait for a larger batch |
| [multi-round-pacing](multi-round-pacing.md) | A statement of several rounds waits less for each batch. A hint of idle sessions gained nothing |
| [batch-limit](batch-limit.md) | Small pools are not paced. Limiting concurrent batches starved the proxies |
| [agent-event-loops](agent-event-loops.md) | Each shard belongs to one loop, and clients connect to that loop |
| [local-sockets](local-sockets.md) | A Unix socket to a local agent; shared memory would save 4% at most |
| [jit-options](jit-options.md) | A trap limit made lambdas slow, and compilers starved cold processes |
| [disk-bound-batches](disk-bound-batches.md) | A batch reads its pages serially, so cold data needs concurrent batches |
| [flow-control](flow-control.md) | Large messages travel in fragments, and slow only their sender |
| [overload](overload.md) | Only a standing queue is rejected |
| [hot-rows](hot-rows.md) | Waiters for a row queue in the agent, without a backend |
| [pipelines](pipelines.md) | A pipeline runs concurrently unless a client could tell, and clients share commits |
| [escrow](escrow.md) | Reservations in the agent, committed in groups |
| [report-class](report-class.md) | A read that uses much CPU time gets idle priority, and a quarter of the CPUs |
| [merchant-pages](merchant-pages.md) | Scatter, cache and global index compared |
| [global-index](global-index.md) | A trigger fills an outbox, and a page queries the shards whose entries lag. Packed entries were rejected |
| [shared-page-cache](shared-page-cache.md) | One agent caches a listing for all shards, under leases |
| [cache-refill](cache-refill.md) | The reads that refill an empty cache are queued |
| [shard-planning](shard-planning.md) | Batches plan with the costs of cached pages |
| [cold-caches](cold-caches.md) | Fixed costs are higher in a real run than in a loop |
| [cpu-affinity](cpu-affinity.md) | Busy event loops get a CPU of their own |
| [one-client-latency](one-client-latency.md) | A loop polls while one client is active |
| [tail-latency](tail-latency.md) | Garbage collection and other causes of the p99 |
| [proxy-footprint](proxy-footprint.md) | A proxy within 150 MB |
| [operation-timings](operation-timings.md) | COPY, long statements and the command line against one PostgreSQL |
| [failure-at-peak](failure-at-peak.md) | Faster failover, and a limit on the sessions that wait for it |
| [tls-handshakes](tls-handshakes.md) | Handshakes run outside the event loops, newest first |
| [release-scale](release-scale.md) | The first release's figures on one host and on many |
| [packets-per-operation](packets-per-operation.md) | Wake-ups cost more than sparse connections, so there is no relay |
| [many-machines](many-machines.md) | Bottlenecks, growth and failures on separate machines |
