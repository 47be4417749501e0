# Journal

One entry for each key decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its
time. The [manual](../README.md#manual) describes today's.

## Correctness

| Entry | Conclusion |
|---|---|
| [isolation](isolation.md) | Fences, validation by age, and cuts on logical clocks. Retained snapshots fail at the user's commit rate |
| [cluster-clock](cluster-clock.md) | Intervals from a quorum of ID servers. One wait rule covers nodes with and without a clock |
| [change-stream](change-stream.md) | One decoder and one log table for each shard, merged by timestamp in any proxy. Slots are positions in ZooKeeper |
| [commit-timestamps](commit-timestamps.md) | Issued between the last statement and COMMIT, logged in the WAL, and bounded by a durable ceiling. Both commit protocols stay |
| [constructed-snapshots](constructed-snapshots.md) | A read at a timestamp imports a real snapshot that also hides the later commits |
| [statement-executor](statement-executor.md) | One loop repeats statements, with one savepoint and one budget. Redirects and pages repeat only a call |
| [cluster-simulation](cluster-simulation.md) | The real proxy and agent run in virtual time, over a model of PostgreSQL's wire protocol |
| [repeatable-read-at-a-timestamp](repeatable-read-at-a-timestamp.md) | The first shard chooses the timestamp. The others keep a short history, and retain the snapshot after 100 ms |
| [timestamp-reads-in-the-proxy](timestamp-reads-in-the-proxy.md) | The first call decides; quiet rows need no margin, and a quiet partition no snapshot |
| [page-cache-isolation](page-cache-isolation.md) | A page waits for published pending writes, and then queries their shard |
| [busy-listing-cuts](busy-listing-cuts.md) | A page that waits for commits is copied first, so that later ones stay out of it |
| [reference-locks](reference-locks.md) | Shared locks on one copy, exclusive locks on all |
| [commit-protocol](commit-protocol.md) | The decision is stored on a participant, and the proxy stores nothing |
| [commit-recovery](commit-recovery.md) | Agents resolve prepared transactions and find deadlocks without a coordinator |
| [one-round-commit](one-round-commit.md) | All parts prepare at once, unless a row is contended or the host is busy. The client does not wait for COMMIT PREPARED |
| [commit-cpu](commit-cpu.md) | Cheaper bookkeeping, and why transfers stay at the first release's rate |
| [commit-record-latency](commit-record-latency.md) | The commit record preempts backends and overlaps the caches' acknowledgement. The one-host rate is unchanged, and why |
| [commit-costs](commit-costs.md) | Each step of a transaction with its cost. Footprints move into names, empty parts leave the commit, and both protocols stay |
| [commit-hot-rows](commit-hot-rows.md) | The contended shard decides, and flushes after it unlocks |
| [transaction-pools](transaction-pools.md) | Backends are kept for the transactions that hold the most shards |
| [short-reads-on-cuts](short-reads-on-cuts.md) | Short reads held commits instead of importing snapshots, until they read at a timestamp |
| [id-scheme](id-scheme.md) | Leased segments of time; the clock is only a hint |
| [failover](failover.md) | Stock streaming replication, with commits waiting for all promotable standbys |
| [drain-under-contention](drain-under-contention.md) | A drain admits the holders of locks that its transactions wait for |
| [slow-primary](slow-primary.md) | Probes that load does not explain find a slow machine, and a drain returns its backlog to the proxies |
| [backups-at-full-size](backups-at-full-size.md) | Agents archive, restores fetch on demand, and the archive stores its schedule |
| [wraparound](wraparound.md) | Ages are bounded on both sides, and DDL cancels a vacuum while that is safe |
| [major-upgrade](major-upgrade.md) | A shard moves to a spare of the new version and back; a failover leaves the lost primary's zone |
| [standby-reads](standby-reads.md) | The primary's agent copies its constructed snapshot to the standby, finds subtransactions by commit time, and can always take the query back |
| [standby-rebuild](standby-rebuild.md) | The launcher spools WAL on the standby, and replays it offline until the slot suffices |
| [stale-disk-detection](stale-disk-detection.md) | Commit counters, remembered by proxies, agents, ZooKeeper and partner shards |
| [commit-log](commit-log.md) | One flush records the commits of all shards of an agent |
| [metadata-start-gate](metadata-start-gate.md) | A ZooKeeper member votes only after it has caught up |
| [internal-calls](internal-calls.md) | No secret passes through a client's backend |
| [registered-proxies](registered-proxies.md) | A proxy without an entry has an ephemeral record with a random index |
| [flaky-tests](flaky-tests.md) | Tests that failed by chance, and their causes |
| [cluster-activity](cluster-activity.md) | A shard evaluates the statistics views over one gathered document, and returns signals as notices |
| [history-checker](history-checker.md) | `bench verify`, what it found, and what it misses |
| [independent-check](independent-check.md) | Separate checkers found defects of global unique keys, exchanges, placement changes and user reloads |
| [upstream-review](upstream-review.md) | Wrong assumptions found by reading PostgreSQL's and ZooKeeper's sources |

## SQL

| Entry | Conclusion |
|---|---|
| [sql-parser](sql-parser.md) | An own parser, for exact spans and bounded cost |
| [listen-notify](listen-notify.md) | One relay in memory, with an intent before each commit, so that a loss is always noticed |
| [distributed-planner](distributed-planner.md) | Shards evaluate every expression; the proxy only routes and merges |
| [timestamps-on-many-machines](timestamps-on-many-machines.md) | On eight database machines, reads keep their timestamps and few replies wait; the slowest VM sets the rate |
| [batch-jobs](batch-jobs.md) | CREATE TABLE AS, temporary tables and materialized views are sequences of ordinary statements on ordinary tables |
| [exchange](exchange.md) | Agents spill partitioned rows and pull them from each other; PostgreSQL reads them as arrays, one bounded task at a time |
| [plan-tree](plan-tree.md) | One tree of operators; a page is read before its join, and a write locks only the shards with matching rows |
| [global-unique-keys](global-unique-keys.md) | A claim commits before its row, and a rival revokes its token |
| [plan-cache](plan-cache.md) | Inlined literals become parameters of a shared plan |
| [literal-patterns](literal-patterns.md) | Literal SQL is compared with a parsed text, and nested literals become parameters once they vary |
| [offset-paging](offset-paging.md) | A rank search whose last round proves itself |
| [time-partitions](time-partitions.md) | The entries of a global index are partitioned like their table, and all partitions share their claims |
| [large-catalogs](large-catalogs.md) | A schema change reads a scope of the tables, and stores and sends a delta |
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
| [chunked-moves](chunked-moves.md) | Short snapshots over ranges of pages; changed rows of a partly copied table are copied again |
| [copied-row-checks](copied-row-checks.md) | A copy suspends CHECK constraints inside its transaction |
| [ddl-during-moves](ddl-during-moves.md) | Every step of a move checks the layout version |
| [ddl-under-load](ddl-under-load.md) | A schema change invalidates only the plans and pages of its tables |
| [ddl-during-growth](ddl-during-growth.md) | Moves follow ADD COLUMN, DROP TABLE and TRUNCATE, and a join locks the catalog late |
| [growth-at-full-size](growth-at-full-size.md) | Each host's budget limits only its own work, and `shard add` moves buckets only to the new shards |
| [move-throttle](move-throttle.md) | Moves use spare CPU time, and yield to late statements |
| [placement-by-load](placement-by-load.md) | Plans use measured load and capacity |
| [backups](backups.md) | A restore point pauses commits for two round trips |
| [placement-changes](placement-changes.md) | The controller fills hidden copies, and one schema change exchanges their files with the table's |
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
| [second-release-performance](second-release-performance.md) | The figures of 593509b0 on one host, with peers, scores and all variants |
| [combined-reads](combined-reads.md) | A batch's executions of one query run as one statement |
| [agent-tier](agent-tier.md) | One more hop buys batching and a constant backend count |
| [bulk-load](bulk-load.md) | Claims and entries are built through an exchange, and the benchmark computes a key's orders instead of indexing them |
| [batch-pacing](batch-pacing.md) | How long a statement may wait for a larger batch |
| [multi-round-pacing](multi-round-pacing.md) | A statement of several rounds waits less for each batch. A hint of idle sessions gained nothing |
| [batch-limit](batch-limit.md) | Small pools are not paced. Limiting concurrent batches starved the proxies |
| [agent-event-loops](agent-event-loops.md) | Each shard belongs to one loop, and clients connect to that loop |
| [local-sockets](local-sockets.md) | A Unix socket to a local agent; shared memory would save 4% at most |
| [jit-options](jit-options.md) | A trap limit made lambdas slow, and compilers starved cold processes |
| [aot-cache](aot-cache.md) | The distribution has trained classes and profiles, which raise the rate of the first 10 s by half |
| [disk-bound-batches](disk-bound-batches.md) | A batch reads its pages serially, so cold data needs concurrent batches |
| [beyond-memory](beyond-memory.md) | Repeated reads get their own queue, and the page cache reads no rows ahead from disk |
| [flow-control](flow-control.md) | Large messages travel in fragments, and slow only their sender |
| [overload](overload.md) | Only a standing queue is rejected |
| [hot-rows](hot-rows.md) | Waiters for a row queue in the agent, without a backend |
| [marketplace](marketplace.md) | The hottest row's round trips limit it. A transaction's index lag begins at its write, which removes one of three |
| [pipelines](pipelines.md) | A pipeline runs concurrently unless a client could tell, and clients share commits |
| [escrow](escrow.md) | Reservations in the agent, committed in groups |
| [report-class](report-class.md) | A read that uses much CPU time gets idle priority, and a quarter of the CPUs |
| [merchant-pages](merchant-pages.md) | Scatter, cache and global index compared |
| [global-index](global-index.md) | A trigger fills an outbox, and a page queries the shards whose entries lag. Packed entries were rejected |
| [shared-page-cache](shared-page-cache.md) | One agent caches a listing for all shards, under leases |
| [slow-caching-agent](slow-caching-agent.md) | Writes revoke a slow caching agent's leases through witnesses, and a very slow one hands its listings over |
| [page-cache-at-full-size](page-cache-at-full-size.md) | Writes still wait for the caching agent, because closed timestamps would make every page wait for the slowest machine. Commit timestamps order the writes of one row |
| [pages-under-overload](pages-under-overload.md) | A page waits for a slow shard instead of querying all shards. |
| [lease-lapses](lease-lapses.md) | A page waits for a renewal instead of starting again. That halves the queries, but did not end the collapse |
| [cheap-page-fallbacks](cheap-page-fallbacks.md) | A longer history on a backlogged shard, and deep listings that survive an invalidation |
| [stable-page-overload](stable-page-overload.md) | Fixed timeouts of commits sent every page to the slowest shard. They now follow its speed, and its page queries are limited |
| [slow-shard-share](slow-shard-share.md) | A shard that stays slow gets half of a client's pool, and a short queue |
| [admission-pipeline](admission-pipeline.md) | One list of stages, one wait reason at a time, and the client's deadline |
| [cache-refill](cache-refill.md) | The reads that refill an empty cache are queued |
| [shard-planning](shard-planning.md) | Batches plan with the costs of cached pages |
| [cold-caches](cold-caches.md) | Fixed costs are higher in a real run than in a loop |
| [cpu-affinity](cpu-affinity.md) | Busy event loops get a CPU of their own |
| [statement-cost](statement-cost.md) | The floor that PgBouncer sets, spare proxy loops, polling in agents, and what limits the standard tools |
| [one-client-latency](one-client-latency.md) | A loop polls while one client is active |
| [tail-latency](tail-latency.md) | Garbage collection and other causes of the p99 |
| [proxy-footprint](proxy-footprint.md) | A proxy within 150 MB |
| [operation-timings](operation-timings.md) | COPY, long statements and the command line against one PostgreSQL |
| [failure-at-peak](failure-at-peak.md) | Faster failover, and a limit on the sessions that wait for it |
| [tls-handshakes](tls-handshakes.md) | Handshakes run outside the event loops, newest first |
| [release-scale](release-scale.md) | The first release's figures on one host and on many |
| [many-proxies](many-proxies.md) | A busy agent with many connections paces its batches, and a backlog shares packets. Socket threads stay off |
| [packets-per-operation](packets-per-operation.md) | Wake-ups cost more than sparse connections, so there is no relay |
| [many-machines](many-machines.md) | Bottlenecks, growth and failures on separate machines |
| [full-size-with-timestamps](full-size-with-timestamps.md) | With 1 billion orders on 512 cores, the slowest VMs set the rate, and became less efficient under their backlog |
| [scale-at-the-third-release](scale-at-the-third-release.md) | The earlier figures for 64 shards: scaling, growth, faults and IDs |
| [where-the-time-goes](where-the-time-goes.md) | At full size the machines mostly wait, and reach a tenth of the limit. Under more load, pages on cuts hold all writes |

## Bugs

One entry for each bug of 593509b0 or of a later fix. The manual lists those that are [open](../docs/known-issues.md).

- [A transaction that a cutover had aborted read on without its writes](bugs/aborted-transaction-reads-on.md)
- [`accept-data-loss` left wrong owners, or could never finish](bugs/accept-data-loss-incomplete.md)
- [An acknowledged transaction stayed locked on a healthy shard](bugs/acknowledged-transaction-stays-locked.md)
- [An agent stayed blocked for two hours after its PostgreSQL host was reset](bugs/activation-hangs-after-host-reset.md)
- [An added shard got no standby beside an attached server](bugs/added-shard-lacks-standby.md)
- [`restart` could not complete while a session held an advisory lock](bugs/advisory-lock-blocks-restart.md)
- [A session-level advisory lock had two holders, or was lost needlessly](bugs/advisory-lock-two-holders.md)
- [A join with an alias failed while a bucket moved](bugs/aliased-join-fails-during-move.md)
- [ALTER SEQUENCE restarted every move](bugs/alter-sequence-restarts-moves.md)
- [A client could change the claim tables](bugs/application-user-truncates-claims.md)
- [An archive held the live cluster's superuser password and TLS key](bugs/archive-holds-live-secrets.md)
- [An attached server's own settings omitted rows](bugs/attached-server-omits-rows.md)
- [An attached shard kept its old time zone](bugs/attached-shard-keeps-old-time-zone.md)
- [`shard remove` reported a cancellation although the shard was removed](bugs/cancel-fails-finished-removal.md)
- [A cancelled escrow UPDATE reported a division by zero](bugs/cancelled-escrow-probe-error.md)
- [A cancelled escrow UPDATE kept its locks](bugs/cancelled-escrow-update.md)
- [A cancelled move kept its replication slot](bugs/cancelled-move-keeps-slot.md)
- [A cascade into a table with a global index restarted its move](bugs/cascade-restarts-move-of-global-index.md)
- [A moved row stayed on its source after it changed partitions](bugs/cleaner-misses-row-that-changes-partition.md)
- [A cold start under load rejects statements (K21, K22, K23, K33)](bugs/cold-start-rejects-statements.md)
- [Combined reads mixed the rows of their executions](bugs/combined-read-mixes-rows.md)
- [Commands reused or lost the nodes of a local cluster](bugs/commands-reuse-or-lose-nodes.md)
- [Valid statements with rows or `json` columns failed](bugs/composite-values-fail.md)
- [Index statements with CONCURRENTLY blocked their table](bugs/concurrent-index-blocks-writes.md)
- [Some configured defaults did not apply](bugs/configured-defaults-ignored.md)
- [Moves and joins evaluated a table's expressions again](bugs/copies-evaluate-expressions-again.md)
- [COPY stored NULL for a default, and wrong intervals](bugs/copy-changes-values.md)
- [COPY beside a large statement left its connection hanging](bugs/copy-hangs-beside-large-statement.md)
- [Moves and joins indexed rows with another schema's function](bugs/copy-indexes-with-other-function.md)
- [A restart or failover failed transactions](bugs/crash-fails-transactions.md)
- [A cursor called its functions, and kept its locks, at other times than PostgreSQL](bugs/cursor-calls-function-at-wrong-time.md)
- [A cursor imported a cut's snapshot into a READ COMMITTED transaction](bugs/cursor-imports-cut.md)
- [A locking cursor did not wait for escrow reservations](bugs/cursor-locks-reserved-row.md)
- [Cursors had the wrong snapshot, savepoint or settings](bugs/cursor-state.md)
- [Autocommit reads got 40001 just after an agent was killed](bugs/cut-read-fails-beside-lost-agent.md)
- [A cutover dropped an imported schema named `import_progress`](bugs/cutover-drops-source-schema.md)
- [The victim of a deadlock lost its savepoint](bugs/deadlock-victim-loses-savepoint.md)
- [Deadlocks that one PostgreSQL does not have (K25)](bugs/deadlocks-without-cycle.md)
- [Deferred checks ran when other parts were already prepared](bugs/deferred-check-inside-commit.md)
- [A deferred trigger's writes fail a cross-shard COMMIT](bugs/deferred-trigger-fails-commit.md)
- [A delayed change removed another shard's row from a shared listing](bugs/delayed-row-replaces-other-shard.md)
- [Tables that a foreign key joins could not be sharded](bugs/django-recipe-fails-with-added-foreign-key.md)
- [ON CONFLICT DO NOTHING locks an existing global key](bugs/do-nothing-locks-existing-key.md)
- [A domain's sequence default made all later DDL fail](bugs/domain-default-stops-ddl.md)
- [A binary value of a domain was decoded as the column's new type](bugs/domain-parameter-is-reinterpreted.md)
- [A restored dump granted more, and replaced sequences by global IDs](bugs/dump-restores-other-privileges-and-ids.md)
- [An election compared WAL positions of different terms](bugs/election-ignores-history.md)
- [An election left a shard down](bugs/election-leaves-shard-down.md)
- [A table that was hash-partitioned by an enum stopped every move](bugs/enum-hash-partitions-stop-moves.md)
- [An escrow change was applied after the transaction's own DDL](bugs/escrow-after-own-ddl.md)
- [An escrow UPDATE hid PostgreSQL's errors](bugs/escrow-hides-errors.md)
- [Some statements neither applied an escrow reservation nor waited for it](bugs/escrow-missed-by-indirect-write.md)
- [A write on several shards of an escrow table stalls commits](bugs/escrow-scatter-stalls-commits.md)
- [A `backup create` that failed on a full disk could not be repeated](bugs/failed-backup-blocks-directory.md)
- [A failed snapshot export gave other transactions `55000`](bugs/failed-export-ends-other-snapshots.md)
- [Fences delayed statements on other rows](bugs/fence-too-wide.md)
- [After `metadata force-start`, an older node served](bugs/forced-start-elects-old-node.md)
- [A table of another schema made a function unusable](bugs/function-checked-against-other-schema.md)
- [A function ran in the bucket of the wrong argument](bugs/function-key-argument.md)
- [After a move, a running query's function found no rows](bugs/function-reads-deleted-rows.md)
- [ON CONFLICT did not resolve a conflict on a generated global key](bugs/generated-key-conflict.md)
- [A global index lost rows, or its feed stopped](bugs/global-index-loses-rows.md)
- [Calls and operators that the analysis did not see](bugs/hidden-calls-and-operators.md)
- [One ID server's IDs decreased across a replacement](bugs/id-order-after-replacement.md)
- [Identity values decreased within one INSERT](bugs/identity-values-decrease.md)
- [`import abort` dropped the cluster's own columns](bugs/import-abort-drops-existing-columns.md)
- [An import changed generated values without notice](bugs/import-changes-generated-values.md)
- [A TRUNCATE on the source failed an import's checksums](bugs/import-checksum-after-truncate.md)
- [`import cutover` succeeded on a cluster that was restored to before it](bugs/import-cutover-after-restore.md)
- [A cutover deadlocked with TRUNCATE on the source](bugs/import-cutover-deadlocks-with-truncate.md)
- [A cutover missed a late schema change](bugs/import-cutover-misses-late-schema-change.md)
- [A cutover missed late IDs and late changes of types](bugs/import-cutover-skips-checks.md)
- [An import doubled backslashes](bugs/import-doubles-backslashes.md)
- [An import made restricted tables readable (K19)](bugs/import-drops-privileges.md)
- [An import gave a SECURITY DEFINER function more privileges](bugs/import-elevates-definer.md)
- [An import could not follow a table with a domain over an enum](bugs/import-enum-domain.md)
- [An import exposed the functions of a private schema](bugs/import-exposes-private-function.md)
- [A failed cutover left the source read-only](bugs/import-failed-cutover-blocks-source.md)
- [`import` and `shard add --attach` ignored a request for TLS](bugs/import-ignores-sslmode.md)
- [An import included a skipped child table](bugs/import-includes-skipped-child.md)
- [An import failed on an index whose function relies on the search path](bugs/import-index-search-path.md)
- [An import lost non-ASCII keys of a LATIN1 source](bugs/import-latin1-source.md)
- [An import accepted an `integer` foreign key to global IDs](bugs/import-narrow-foreign-key.md)
- [An import did not mention the source's settings](bugs/import-omits-settings.md)
- [An import omitted the privileges of TRUNCATE and `setval`](bugs/import-omits-truncate-privilege.md)
- [An import failed on rows that had outlived a constraint](bugs/import-rejects-outlived-rows.md)
- [An import called the overloads of the source's clients](bugs/import-resolves-client-names.md)
- [A sequence started again at 1 after an import](bugs/import-shared-sequence-restarts.md)
- [`skip` omitted tables of other schemas](bugs/import-skip-omits-other-schema.md)
- [Skipping a table also dropped other objects of that name](bugs/import-skips-namesakes.md)
- [`import start` was refused after `import abort`](bugs/import-start-fails-after-abort.md)
- [A repeated `import start` copied rows twice](bugs/import-start-repeated-copies-rows-twice.md)
- [An application user could change what `import abort` runs](bugs/import-steps-writable.md)
- [Changes to a wide table stopped an import for good](bugs/import-stuck-after-wide-changes.md)
- [An exclusion constraint stopped an import for good](bugs/import-stuck-on-exclusion-constraint.md)
- [An imported user still wrote after its access was lowered](bugs/imported-grant-outlasts-demotion.md)
- [A failed CREATE INDEX CONCURRENTLY left a hidden index](bugs/index-build-beside-join.md)
- [After an agent's restart, a write to a partition was invisible through its parent](bugs/inherited-partition-write.md)
- [An INSERT or COPY showed its parts](bugs/insert-in-parts.md)
- [An INSERT failed on a dropped column that it did not name](bugs/insert-names-dropped-column.md)
- [An INSERT of a global unique key needed the UPDATE privilege](bugs/insert-needs-update-privilege.md)
- [An interrupted `shard add-standby` stopped the primary, or could not be repeated](bugs/interrupted-add-standby.md)
- [A join delayed reference writes by 5 s](bugs/join-delays-reference-writes.md)
- [A change of members failed a running write](bugs/join-fails-running-write.md)
- [A joining shard got another schema, or none](bugs/join-replays-another-schema.md)
- [A row took a global key that its statement freed too late](bugs/keys-freed-too-late.md)
- [A killed restore could not be repeated](bugs/killed-restore-keeps-claims.md)
- [One large message made other sessions' statements fail](bugs/large-message-refuses-others.md)
- [A statement saw a later commit and missed an earlier one (K3)](bugs/later-commit-seen-alone.md)
- [The later of two INSERTs of a global key can win (K13)](bugs/later-insert-wins.md)
- [Statements that PostgreSQL rejects succeeded](bugs/lenient-statements.md)
- [A queue's UPDATE pauses the commits on its table (open)](bugs/limited-lock-pauses-commits.md)
- [Workers with LIMIT 2 FOR UPDATE stall each other](bugs/limited-lock-queue-deadlocks.md)
- [LIMIT … FOR UPDATE returned a row that no snapshot gives](bugs/limited-lock-returns-replaced-row.md)
- [LIMIT … FOR UPDATE skipped a row whose key changed](bugs/limited-lock-skips-row.md)
- [Another local account could take an agent's socket (K18)](bugs/local-socket-of-another-user.md)
- [`locale set` left a global index stale, and changed xml values](bugs/locale-set-changes-answers.md)
- [`locale set` ran users' functions as the superuser (K17)](bugs/locale-set-runs-functions-as-superuser.md)
- [A long DELETE of a self-referencing reference table failed](bugs/long-reference-delete-fails.md)
- [A REPEATABLE READ lookup missed the transaction's own row](bugs/lookup-misses-own-row.md)
- [A lost standby stopped its shard while no controller ran](bugs/lost-standby-without-controller.md)
- [A query of 13 or more tables got `40001` beside one writer](bugs/many-tables-exhaust-attempts.md)
- [After `shard remove`, a loss of the metadata disks stopped the cluster for good](bugs/metadata-loss-after-removal.md)
- [A loss of the metadata disks brought back a removed standby (open)](bugs/metadata-loss-restores-removed-standby.md)
- [A move's checksums had two gaps (K16)](bugs/move-checksum-gaps.md)
- [A deadlock through a move's backend was never detected](bugs/move-hides-deadlock.md)
- [Users' functions ran as the superuser](bugs/move-runs-function-as-superuser.md)
- [Values changed on their way between shards](bugs/moved-values.md)
- [After the upgrade, an archive with a now-forbidden parameter counted as damaged](bugs/old-archive-counts-as-damaged.md)
- [Leads on old disks and attached servers](bugs/old-disk-leads.md)
- [An old disk served because its witnesses were late or behind](bugs/old-disk-serves.md)
- [Ordinary statements of ORMs were refused](bugs/orm-statements-refused.md)
- [An outer join lost its unmatched rows](bugs/outer-join-loses-rows.md)
- [Overload outlasted a slow shard (K20)](bugs/overload-outlasts-slow-shard.md)
- [A move failed after DROP ATTRIBUTE on a global index's key](bugs/dropped-attribute-stops-moves.md)
- [A cached page showed part of a transaction, or a row that the next page lacked](bugs/page-shows-unacknowledged-write.md)
- [A sorted `FOR UPDATE` returned rows out of order](bugs/sorted-lock-merges-new-keys.md)
- [`pg_restore --jobs` omitted a global index](bugs/parallel-restore-omits-global-index.md)
- [A statement that was parsed after ALTER COLUMN TYPE got the former parameter types](bugs/parse-uses-outdated-types.md)
- [A busy agent reported too few CPUs](bugs/pinned-agent-reports-few-cpus.md)
- [A query with several statements reported 25P02 for a valid one](bugs/pipeline-reports-wrong-error.md)
- [A primary had a promotable standby and no read lease](bugs/primary-without-lease.md)
- [`locale set` failed with internal TLS, under root](bugs/private-file-owner-race.md)
- [Pruning deleted the archive of a live shard](bugs/prune-deletes-joining-shard.md)
- [A lock taken under READ ONLY was released before the commit](bugs/read-only-lock-released-early.md)
- [A redirect after a long wait gave `53000`](bugs/redirect-after-long-wait.md)
- [A valid UPDATE got `25P02` beside a cutover](bugs/redirected-write-gets-25p02.md)
- [A reference table's foreign key action changed the rows that a move delivered](bugs/reference-action-changes-moved-rows.md)
- [A trigger made the copies of a reference table differ](bugs/reference-copies-diverge-by-trigger.md)
- [Two kinds of write left the copies of a reference table different](bugs/reference-copies-diverge.md)
- [COPY into a reference table locked the whole table](bugs/reference-copy-locks-table.md)
- [FOR UPDATE in a subquery locked a whole reference table](bugs/reference-subquery-locks-table.md)
- [A reference write got 40001 beside unrelated DDL](bugs/reference-write-fails-beside-ddl.md)
- [A reference write needs a privilege on the whole table](bugs/reference-write-needs-table-privilege.md)
- [A reference write registered too few buckets](bugs/reference-write-registers-one-bucket.md)
- [REINDEX deadlocked with writes, and REINDEX TABLE kept wrong claims](bugs/reindex-deadlocks-and-keeps-claims.md)
- [REINDEX of a global key locked the tables of other schemas](bugs/reindex-locks-other-schemas.md)
- [REINDEX CONCURRENTLY beside DDL left a key without its claim table](bugs/reindex-loses-claim-table.md)
- [`shard remove` left DDL, transactions or backups stuck](bugs/removal-overlaps-joins-and-transactions.md)
- [`shard remove` erased a shard that ZooKeeper had lost](bugs/remove-deletes-unlisted-shard.md)
- [A statement's new child row was deleted with its parent](bugs/removed-parent-cascades.md)
- [A removed server kept its WAL for the archive](bugs/removed-server-keeps-backup-slot.md)
- [The repair of an old disk dropped the only copy of its values](bugs/repair-drops-copied-values.md)
- [`accept-data-loss` left rows on the wrong shard](bugs/repair-keeps-misplaced-rows.md)
- [`accept-data-loss` served the incomplete copy of a move](bugs/repair-serves-partial-move.md)
- [REPEATABLE READ could never reuse a global key in a savepoint](bugs/repeatable-read-key-reuse-never-commits.md)
- [Without root, reports starved and restarted their shard (K23)](bugs/report-priority-without-root.md)
- [A rolling restart failed statements on a busy host (T5)](bugs/restart-fails-statements.md)
- [`restart` ended ZooKeeper's quorum](bugs/restart-loses-metadata-quorum.md)
- [A point from before `locale set` did not start](bugs/restore-before-locale-set.md)
- [A restore had the former users and passwords](bugs/restore-has-former-users.md)
- [Hosts could restore different points](bugs/restore-hosts-take-different-points.md)
- [Restore points came from a disk that lacked commits](bugs/restore-point-of-refused-disk.md)
- [A restored cluster took the number of an added ID server](bugs/restore-shares-added-id-server.md)
- [A restore took a stale point after a clock correction](bugs/restore-takes-stale-point.md)
- [A restored cluster does not serve after the loss of all metadata (open)](bugs/restored-cluster-needs-its-point.md)
- [Wide rows and held cursors crashed the proxy](bugs/results-exhaust-proxy-memory.md)
- [Rewriting a statement changed its outcome](bugs/rewritten-statement-differs.md)
- [Running nodes ignored the routing table after a loss of metadata](bugs/routing-version-decreases.md)
- [A row whose text exceeded 1 GB stopped its bucket's move](bugs/row-text-exceeds-limit.md)
- [Waiters for one row made a shard reject everything (C2)](bugs/row-waiters-fill-shard.md)
- [ROLLBACK TO undid writes from before its savepoint](bugs/savepoint-index-shift.md)
- [Savepoints and locks differed from PostgreSQL's](bugs/savepoint-locks.md)
- [SKIP LOCKED on several shards skipped a free row, or made its UPDATE wait](bugs/scattered-skip-locked.md)
- [A schema change discards the savepoints of a waiting transaction (open)](bugs/schema-change-discards-savepoint.md)
- [A moving bucket's second copy causes errors](bugs/second-copy-causes-errors.md)
- [A sequence repeated a value after a crash](bugs/sequence-value-repeats.md)
- [Bucket 0 never moved with thousands of sequences](bugs/sequences-stop-home-move.md)
- [A SERIALIZABLE transaction missed rows through a new index](bugs/serializable-import-beside-index-build.md)
- [A SERIALIZABLE transaction took its snapshot late](bugs/serializable-snapshot-is-late.md)
- [REPEATABLE READ always failed after two locks with different settings](bugs/setting-before-snapshot-import.md)
- [Stored values depended on the wrong settings](bugs/settings-change-stored-values.md)
- [A shared backend kept another client's state](bugs/shared-backend-state.md)
- [A silent shard held statements forever, or failed reads that did not need it](bugs/silent-shard-waits.md)
- [A trigger that skipped its row ran twice](bugs/skipped-insert-runs-trigger-twice.md)
- [An upsert got 21000 for a row that its trigger skips](bugs/skipped-row-gets-21000.md)
- [A write after a slow read of the same busy table never ended](bugs/slow-read-before-write-never-ends.md)
- [A slow refresh of a busy listing never caught up (part of K21 and K23)](bugs/slow-refresh-never-catches-up.md)
- [Five statements got another outcome than in PostgreSQL](bugs/small-client-differences.md)
- [Five differences from PostgreSQL in the protocol](bugs/small-protocol-differences.md)
- [DDL on one shard missed the rows after its transaction's snapshot](bugs/snapshot-ddl-misses-rows.md)
- [REPEATABLE READ found no row by a global key after another session's DDL](bugs/snapshot-precedes-claims.md)
- [Every event loop waited 3 s for a shard that had long been stopped](bugs/snapshot-waits-for-stopped-shard.md)
- [MERGE and writes inside WITH showed their steps](bugs/split-writes.md)
- [Clients decoded the wrong types after bucket 0 had moved](bugs/stale-type-oids-after-home-move.md)
- [`add-standby` adopted a node that `remove-standby` then deleted](bugs/standby-adopted-during-removal.md)
- [Any server with a standby's name acknowledged commits for it](bugs/standby-name-acknowledges.md)
- [A standby that had followed a refused disk never rejoined](bugs/standby-of-refused-disk.md)
- [A statement was repeated, or reported as not applied, after it had had an effect](bugs/statement-repeated-after-effect.md)
- [EXECUTE and 'today' needed the home shard](bugs/statements-need-home-shard.md)
- [Steady DDL restarted a move forever](bugs/steady-ddl-starves-move.md)
- [A crash during a transaction with over 64 subtransactions stopped writes for 11 to 18 s](bugs/subtransactions-delay-recovery.md)
- [The supervisor lost track of nodes, or never restarted one](bugs/supervisor-loses-nodes.md)
- [A switchover failed REPEATABLE READ transactions](bugs/switchover-fails-repeatable-read.md)
- [Two switchovers without a write marked a healthy shard as stale](bugs/switchover-refuses-healthy-shard.md)
- [A cold start of TLS clients connected 171 of 430 in 40 s (K33)](bugs/tls-cold-start.md)
- [SET CONSTRAINTS took the snapshot, and READ ONLY could fail the commit](bugs/transaction-modes.md)
- [A move brought back truncated rows](bugs/truncate-twice-resurrects-rows.md)
- [Two restores issued equal IDs (K4)](bugs/two-restores-issue-same-ids.md)
- [An UPDATE that assigns a global key its own value deadlocks with an upsert](bugs/unchanged-key-deadlocks.md)
- [SET UNLOGGED was accepted for a sequence](bugs/unlogged-sequence-repeats-values.md)
- [Unsafe configurations started](bugs/unsafe-configuration.md)
- [Four fixes had no test (K24)](bugs/untested-fixes.md)
- [An untyped key was hashed as text](bugs/untyped-key-argument.md)
- [Unusual global unique keys accepted duplicates](bugs/unusual-global-keys-accept-duplicates.md)
- [DDL during an upgrade made a proxy refuse valid upserts](bugs/upgrade-drops-write-rules.md)
- [A failover or a repeated `restart` during an upgrade stopped a shard](bugs/upgrade-promotes-old-agent.md)
- [An upsert proposed another row's shard key](bugs/upsert-proposes-other-shard-key.md)
- [An upsert acted on a move's copy beside the holder of its key](bugs/upsert-resolves-against-duplicate-copy.md)
- [An upsert stored a row with another row's shard key](bugs/upsert-stores-other-shard-key.md)
- [A subquery in an upsert saw the statement's earlier rows](bugs/upsert-subquery-sees-earlier-rows.md)
- [An upsert during a move updated the outdated copy, and was lost](bugs/upsert-updates-outdated-copy.md)
- [A server's setting could change what a function's names mean](bugs/variable-conflict-setting.md)
- [A table with a virtual column could be neither restored nor imported](bugs/virtual-column-cannot-be-restored.md)
- [Waiting statements blocked moves](bugs/waiting-statements-block-moves.md)
- [A move's warm-up executed writes](bugs/warm-up-executes-writes.md)
- [Tests that were weakened or did not run (T1 to T4)](bugs/weakened-tests.md)
- [A WITH query ran again for each row](bugs/with-query-runs-for-each-row.md)
- [A waiting write changes rows that were committed after it began (K6)](bugs/write-changes-later-rows.md)
- [A write shared a commit although it ran triggers or deferred checks](bugs/write-shares-commit-through-cascade.md)
- [A statement that wrote or locked saw half a transaction](bugs/write-step-sees-half-transaction.md)
