# Bottlenecks on many machines

`release-scale.md` has the set-up and the results of sections 1 to 9. Every figure here is one run. The first series (sections 1 to 4)
had 6-core shard VMs and 40 proxy VMs, and sustained 300,000 ops/s.

## 1. A scatter runs at the pace of the slowest machine

The first run on 64 shard machines and 300 proxies gave 146,157 ops/s, with 26 timeouts on shard 0.

- **Wrong guess: shard 0 is a hot spot.** Its counters showed the same statement count as its
  neighbours'. Its VM had 26% steal time.
- **Leaving out the eight VMs with the most steal** gave 134,606 ops/s (on 40 proxy VMs instead of 48).
  Another VM became the slowest.

With one agent per shard, every agent gets every merchant page, and in a closed loop all connections end
up waiting for the slowest one. The page cache worked (7% of requests reached PostgreSQL), but it saves
queries, not messages. The slow machine was made slower: after batch timeouts it ran 78,767 statements
alone on up to 69 backends, against 44 on a healthy one. That feedback is not fixed.

The **global index** bounds a page at about 21 messages, and gave 322,995 ops/s, though on 1 million
orders instead of 8 million. Up to 32 agents it is 5 to 8% slower than the scatter. The table was
smaller because the index built at only 35,000 rows a second. Reading eight shards at a time instead of one raised that
to 205,000 on 32 shards and 225,000 on 64.

**Fewer agents do not rescue the scatter.** Eight 8-core VMs with one agent and 8 shards each gave 306,298 ops/s as eight
separate clusters, and 112,170 as one (`8f56cf2`). Each agent then gets every page, and with eight times the connections
it sent 0.88 packets per operation instead of 0.09. The eight separate results ranged from 29,775 to 54,516. Equal shares
on such VMs reach at most 78% of their sum, whatever the software does.

## 2. The network

The tunnel between the VMs used more CPU than all Kiloshard processes together. Timing TCP handshakes
beside the load showed a median round trip of 2 ms idle, 16 ms at 323,000 ops/s and 28 ms at 397,000.
`get_order` took 7 ms longer than that in both runs. The latency and scaling targets need a real network
before they can be confirmed or refuted.

An echo server on one 8-core VM, with 300 connections from ten others and no Kiloshard:

| Requests a second | 200 | 15,000 | 25,000 | 40,000 | 60,000 |
|---|--:|--:|--:|--:|--:|
| Round trip p50 / p99 at the median client, ms | 4 / 8 | 3 / 9 | 4 / 10 | 5 / 23 | 11 / 127 |

A transfer makes five round trips in sequence. The guess that heartbeats and delayed ACKs were worth removing was wrong:
at 64 shards, 2.38 statements per operation became 2.65 packets from the shards and 3.10 to them. Each of the 19,200
connections carries 52 requests a second, so there is nothing to coalesce either. Only fewer statements would help.

## 3. A catalog change sends every session to shard 0

Growing to 72 shards caused 144,721 errors, all from shard 0's limit of 8,192 pending requests. Each
joining shard raises the catalog version, which empties the plan caches, and each of 18,000 sessions
then sends its own Describe to the home shard. That cause is read from the code, not from a trace.

| Option | Result |
|---|---|
| Send a Describe to a random shard while another is pending | Five catalog changes with 17,550 sessions at 195,000 ops/s: no rejection. Dropped: a RowDescription carries table OIDs, which clients look up in the home shard's catalog |
| Share one pending Describe among an event loop's sessions | Kept. The burst becomes one request per event loop and statement |
| Give the catalog a schema version, which joining leaves alone, and join all shards at once | Kept. Growth then causes no Describe |
| Divert a burst to a second shard, and translate its OIDs from statements that both shards have described | Kept, for real schema changes and restarts |

The first row has no control run at its lower rate, and the kept options were not measured apart. With the schema version
and the diversion, growth from 32 to 36 shards and a `CREATE TABLE` at 100,000 ops/s gave no error. Growth to 72 shards at
300,000 ops/s gave none on shard 0, and 1,448 on the slow VM of section 6.

The first build read an older stored catalog as schema version 0, which is also what a starting proxy has. It routed
every statement to shard 0 and returned missing rows. An absent field now defaults to the catalog's version.

## 4. Disk reads were serial

See `disk-bound-batches.md`.

## 5. Entries of inserts in progress

The newest index entries of a busy merchant have no committed row yet. One such entry made a page start again
with 80 entries. Later rounds now read only additional shards: 2.25 statements per operation became 2.14, at
100,000 ops/s on 32 shards.

## 6. The slowest agent at 420,000 ops/s

That rate is 88% of the ceiling, so any VM that loses CPU overloads its shard. One that lost 0.9 cores on average rejected
up to 10,000 statements a second. Its agent's event loop was always runnable, and waited for a CPU for over half of that time.
A rejection costs the loop the same system calls as a statement, so it gives little relief.

| Attempt | Result |
|---|---|
| `renice` the loop's thread | No change: Linux divides CPU time among sessions first |
| Nice value -10 for each agent's session, from second 334 | The wait fell from 1.5 to 0.7 s per sample, and errors from 5,800 to 280 a second. That VM's steal time fell too, so the gain is unproven. Not a default |
| Batches of 256 once that many statements queue, since overloaded shards completed only 270 to 610 batches a second | Ceiling of 436,648 instead of 476,559, with freshly restarted agents and five times the rows. Dropped |
| No speculative compilation in proxies (`-XX:PerMethodTrapLimit=0`) | The 110 to 140 ms peak at the start of a growth stayed. Dropped |

The two busiest shards hold merchants 1 and 2, and also buyers 1 and 2, because equal keys share a bucket. The first
got 33,220 statements a second against a mean of 17,700.

## 7. Fewer messages did not make the scaling linear

`shared-page-cache.md` cut the messages per operation at 64 shards from 2.35 to 1.23, and the CPU per operation from 952 to 626 µs
on the same VMs. The guess was that this would reach 80% of linear. It gave 56%, because 8 shards gained too. With 12 proxies
and 8 agents, a connection carries 900 requests a second and many share a packet. With 96 and 64 it carries 63.

| Shards | 8 | 16 | 32 | 64 | 64, global index |
|---|--:|--:|--:|--:|--:|
| Packets per operation | 1.80 | 2.28 | 2.80 | 3.10 | 5.12 |
| CPU µs per operation | 372 | 406 | 548 | 626 | 952 |
| CPU µs per packet | 207 | 178 | 196 | 202 | 186 |

At 64 shards nearly every message has its own packet, so this cost should stop growing. That was not measured.

## 8. Errors during a growth

| Error | Finding | Change |
|---|---|---|
| 25 with 40001 | From its fourth try on, a cutover aborted whatever was open after 250 ms. On a shard with a queue, that includes short transactions. Read from the code | Only a transaction that has blocked four tries is aborted. The main job had no 40001 in the seven growths since; the checker had two in one of them, cause unknown |
| 53300 on a slow source | Copies and deletions kept a quarter of a stream however long the clients' queue was | They pause while 64 statements have queued for 50 ms. The gain was not measured, and a VM that lost a quarter of its CPU time still rejected statements, before the growth too |

## 9. COPY on 1,024 shards

Eight COPY streams open eight backends on every shard at once. 192 shards on two cores with ten streams reproduced the failure,
and each fix showed the next.

1. The wait for a new backend counted toward the queue timeout of 5 s. A COPY now has 60 s for it.
2. The stall detector took the slow commits for a failed disk, and refused the COPY. It now lets a COPY wait.
3. Recovery took 18 prepared parts of live transactions for orphans after 3 s. They had been decided, so it committed them; a slower
   PREPARE would have meant a rollback. That probably explains one earlier rollback on a saturated host. A COPY whose proxy is connected now has 60 s.
   That was later taken to include a paused proxy, but one loses its connection after 3 s. `MoveUnderLoadTest` measured 3.1 s until its COPY was resolved.

## What breaks first at ten times the target

These are reasoned from the runs, not measured.

1. **The busiest merchant.** It has a tenth of all orders, and its index entries are in one bucket, whose writes
   commit one batch at a time. They would have to be split over several buckets. With the shared cache, one agent gets
   all its pages and changes instead.
2. **An agent's one event loop.** It used 0.7 cores at 33,000 statements a second.
3. **A page's fan-out.** With a global index, merchant pages are 6.4% of operations and half of all statements. With the
   shared cache, each miss would be 640 queries, and each agent would hold 640 leases.
4. **1,024 buckets.** On 640 shards some would own twice as many as others.
5. **Connections.** 3,000 proxies and 640 agents make 1.9 million, with almost no shared system calls.

## 10. The second series

Sections 1 to 9 describe the first release, whose figures are in `release-scale.md`. `docs/scale.md` has its scaling. Its build was 1d850bc with the four commits that end at
"Share one limiter for the page cache's reads", before they were rebased. That predates the fix of a stale read on a cut.

| Step | Shards | What it found |
|---|--:|---|
| 17 VMs | 8 | A write pause of 6.0 s (`failure-at-peak.md`). A wide read beside 3,000 transfers a second, at a 5 ms round trip, completed 228 times of 228 with the right sum: p50 62 ms, p99 114 ms |
| 28 VMs | 16 | Pauses of 1.6 and 2.3 s. Errors on stalls of 300 ms. A first attempt was lost to a table without a primary key, which a local run would have shown |
| 123 VMs | 64 | Everything in `cache-refill.md`. Neither smaller cluster showed it, because a miss costs 64 queries only here |

**Placement by load works, but slowly.** The first `rebalance` moved 49 buckets in 67 s. The slowest VM still had 1.28 times its share by the probe, and rejected 1,500 statements a second. It ran
105 batches a second with runnable backends waiting for a CPU, and the probe rated it 0.82. A second `rebalance` during the ten-minute run moved 28 buckets; the cluster served
about 310,000 operations a second during the next four minutes, and 430,000 to 540,000 afterwards. Other tenants' load also changed in that time, so the gain is not isolated. Capacities moved between the two plans,
and steal time wandered between VMs within minutes, so choosing the best VMs helped little.

Placement did not see the shared cache. Pages and changes now count toward the bucket that places their listing; that was not measured alone.

**The fault runs were spoiled twice, probably by the checker.** Its timing is inferred from its late end. `bench verify` creates its tables with dozens of DDL statements. With standbys and 18,000 to 27,000 connections that took about a minute, at a tenth of the
throughput and 13 to 15 packets per operation. The second run started it 28 s before the load, on the wrong guess that this was enough. The third ran without it.

| Left open | Evidence | Next step |
|---|---|---|
| Throughput falls for 12 s or more after a failover | 10 packets per operation instead of 5; the host with two primaries is the busiest. Probably the lost agent's listings refill while their cursors scatter | Spread a host's standbys over many hosts. Repeat with a global index |
| A series of DDL collapses the throughput | As above | Find which statements empty the cache, and keep the listings of other tables |
| TLS handshakes at a cold start | One agent logged failed handshakes for 64 s, and proxies gave up after 3 s. Probably each is finished too late and repeated | Back off between attempts, and handshake off the event loop |
| ID latency | 300 proxies batch almost nothing, and saturate three VMs' tunnels | More ID servers; the limit is 8 |
| Growth in three complete runs | One was cut short, and two were dropped for the repeated fault runs | |

### Growth and DDL

At 303,000 ops/s on about 50 million orders, with 14,400 connections. The echo's p99 was 26 ms.

| Second | Event | p99 of each second | Errors |
|--:|---|---|--:|
| Before 0 | `bench verify` creates its tables, with dozens of DDL statements | A backlog of 6 s, which ends at second 13 | 781 |
| 8 | `CREATE TABLE`, 1.1 s | No visible effect on the backlog | 0 |
| 16 | `ALTER TABLE orders ADD COLUMN`, 1.1 s | Up to 2.6 s, and back to 80 ms after 15 s | 6 |
| 31 to 37 | Nothing | 80 to 127 ms | 0 |
| 38 to 124 | `shard add` of 8 shards | 51 to 203 ms, median 83 | 0 |

![Latency and throughput through DDL and a growth](../docs/images/growth.svg)

The run ended with 117 buckets left, and before `bench verify` had reported. With standbys, throughput fell to about a tenth for the first minute of both runs beside `bench verify`, probably from the same DDL.

### Faults

With standbys, at 170,000 to 192,000 ops/s. Each fault hit one machine for 4 to 6 s. The pause is the longest time between two acknowledged writes of one client. All three runs were
overloaded during most faults. Their audits passed, and `bench verify` found no violation in the one run in which it reported (68,838 operations). It probably began after that run's first faults.

| Fault | Runs | Write pause of its primary, s | Of the shard whose standby it has, s |
|---|--:|--:|--:|
| Partition of a shard's machine | 3 | 1.6 to 3.1 | 1.3 to 1.9 |
| Pause | 3 | 2.0 to 2.5 | 1.1 to 1.9 |
| Power loss | 3 | 2.0 to 2.2 | 1.2 |

The next table is the run with TLS, at 170,000 ops/s. Affected requests are the merchant pages and those for eight shards.

| Second | Fault | Unaffected requests |
|--:|---|---|
| 10 | A shard's machine pauses | For 2 s their rate holds, at a p99 of 307 ms instead of 68. 23,000 affected requests fail with `53000`. **After the promotion, their rate falls by up to 75% for 12 s** |
| 25, 40 | Partition and power loss of two more | The same fall, and the backlog grows to 28 s |
| 55 | A shard's machine gets 50 ms of delay | No error |
| 64, 72 | A proxy's machine and then a control machine pause | No error. The paused machine's own generator is left out |

In another run, 2 s of almost no throughput and 10,000 errors followed a noisy network and a power loss at the control machines. The cause is unknown.

## 11. The third series

It was to confirm the fixes in `cache-refill.md`, `ddl-under-load.md` and `tls-handshakes.md`, with standbys and TLS, in 145 core-hours. It found three more defects, and confirmed less than planned.

| Step | Build | Result |
|---|---|---|
| 16 shards on 4-core VMs, 42,000 ops/s | 6d40c621 | Reproduced the collapses after a failover with ADD COLUMN, and beside `bench verify` |
| The same VMs | 23bb2a8a | Two generators missed their start, so the rates differ. Found the pending write that never ends |
| 32 shards on 4-core VMs | 4989ff9f | 23,000 ops/s and 131,000 errors in a closed loop. Eleven shard VMs lost 30 to 63% of their CPU time. Found that a slow batch attracts all pages. Abandoned |
| 16 shards on the best 30 of 40 6-core VMs | 676c4ac4 | The DDL and fault tables in `docs/scale.md`. The cold start had 27,000 errors in 20 s, while the home shard's VM lost 60% of its CPU time. Found the write after DDL |
| The same VMs at 85,000 ops/s | With 77436dbf | Overloaded before the first event: a shard's VM lost 47% and a proxy's 54%. `bench verify` was still creating tables at the faults, and ended with that error |
| At 56,000 ops/s, without that proxy VM | The same | Other VMs lost as much. Two growths, three faults and 83,636 checked operations |

- **Selecting VMs by a probe did not work**, as in the second series. The home shard's VM had no steal time in the probe and 60% two minutes later.
- **An open loop with equal shares measures its slowest generator.** One VM's backlog became the p99 of whole runs. Proxy machines need twice the slack of a closed loop.
- The first growth began by accident, in a run that was then stopped. It overlapped the DDL and the faults of the last run, and the budget ended before a third.
- Two of three switchovers were refused, because statements or transactions outlasted the 4 s drain. Their hosts kept two primaries, which throttled the second growth.
- From those switchovers until that growth, 20 to 120 pages a second queried all shards, against 0 to 10 before. The cause is unknown.

Three growths on one host, from 8 to 11 shards, were to replace the missing runs. The main job had no error and `bench verify` no violation in 42,346 operations, but the checker and the moves overloaded the six cores,
and the load ended before the third growth. Four of the checker's DDL statements got `55P03`, as three had on the VMs. Probably a joining shard held the catalog lock for over 5 s.

## 12. The fourth series

It was to measure every target at full size on one commit. It found a collapse of the shared page cache instead, and spent half of its time on four builds. Rehearsals on 8 shards
(`packets-per-operation.md`, `failure-at-peak.md`) could not show it, because a listing's depth is limited to 1,024 rows per shard.

Each row is one closed loop from a cold start, with 14,400 connections. Steal time moved between the VMs, so the rates do not isolate the changes.

| Build, each adding to the one above | Last 20 s, ops/s | `merchant_page` p99, s | What the counters showed |
|---|--:|--:|---|
| a7f66c2c | 368,231 | 6.9 | Almost no throughput for 3 s. The busiest listing's agent then got 15,800 attempts a second, where it normally gets about 2,500. The ID runs used this build |
| One retry of waiting pages for all renewed leases; 2 pages in flight per proxy and listing | 74,555 | 22.5 | The two busiest agents repeated a refresh about 20 times a second, and the busiest buyer's shard got 3,000 statements a second while the median one got 300 |
| 8 pages in flight; a refresh is sized by each shard's own rows | 149,312 | 16.0 | Hardly any refresh ended in time. Pages took eight timeouts of 2 s, and probed a shard whose VM lost 54% of its CPU time |
| A listing holds at most 16,384 rows instead of 65,536 | 312,254 | 6.2 | No lasting collapse. The other full-size figures in `docs/scale.md` used this build |

The three commits are "Bound the pages that queue at a busy listing's agent", "Size a listing's refresh by each shard's own rows" and "Limit a shared listing to 16,384 rows".

- **A refresh that cannot succeed** is read from the code. Its size check used the mean shard, but the busiest buyer's shard has over twice the rows. That reply exceeds 512 KB and is refused, and the next page tries again.
- **The first guess was wrong**, that queued pages alone made the leases lapse. The limit in the proxies has no gain shown by itself.
- **Why a deep refresh took seconds is unknown.** It may have run as a report, at idle priority. With the lower depth, sampling found no such backend.

### Growth

On a7f66c2c at 258,000 ops/s with 36,000 connections, errors began before `shard add`. It took 244 s, at 152,000 ops/s and with 1.76 million errors. `bench verify` found no violation in 66,822 operations.
`docs/scale.md` has the two runs of the last build.

| Left open | Evidence at 260,000 ops/s |
|---|---|
| Pages are repeated during cutovers | The busiest agents got up to 7,000 attempts a second. Statements per operation rose from about 1.0 to 1.7 |
| Statements leave their batches on all shards at once | Up to 1,700 a second on the median shard. Probably pages that the proxies read themselves, on a cut |
| DDL is rolled back under overload | CREATE TABLE got `40001` after 6 s, as did 13 of the checker's 40 changes. Probably recovery took a slow prepared part for an orphan after 3 s, as with COPY in section 9. DDL now has the same 60 s, which has not run at full size |
| New shards log `bind message supplies 3 parameters, but prepared statement "" requires 4` | No client got it. Probably the warm-up of a move's target |

### What spoiled runs

- Copying files to 130 machines delayed a command by 22 s, so all generators missed their first start.
- The first 8-shard run started its generators before the tables were loaded.
- Spare connections protect the other requests for a second, but in a lasting overload they deepen the cursors and multiply the waiting pages. The fault run had 66,000 connections and never recovered.
- A shard's VM was lost at about the time of the `marketplace` run, which did not finish. Whether it ran out of memory is unknown.
- The ten-minute run was dropped, since the ceiling was below its rate. Section 10's build had served 391,626 of 420,000 ops/s with 0.03% rejected, and 433,625 in a closed loop after a rebalance.
