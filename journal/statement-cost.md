# The cost of one statement

Unless stated otherwise: closed loops of 32 connections to one proxy, on 4 shards and 6 CPUs that the clients shared, with PostgreSQL 15. Other work used the rest of the
host and its disk, and one PostgreSQL's TPC-C rate varied from 1,863 to 2,822 a second. So only variants that alternated in one running cluster compare closely. CPU is in µs.

## The floor

PgBouncer, in session mode in front of one PostgreSQL, is one hop in C that parses nothing. Kiloshard has two hops, so twice its cost is the floor of this design.
A key lookup through pgbench, after the changes below, in one run of 3 s each. The transaction locks a row and reads it seven times, and its figures are for each of its ten statements.

| Form | PgBouncer's CPU | Proxy + agent | Ratio | Statements/s: PostgreSQL | PgBouncer | Kiloshard |
|---|--:|--:|--:|--:|--:|--:|
| Prepared, autocommit | 10.4 | 15.4 + 13.1 | 2.7 | 119,900 | 56,200 | 76,600 |
| Literal, autocommit | 11.0 | 16.2 + 13.9 | 2.7 | 82,400 | 46,400 | 69,600 |
| Prepared, in a transaction | 10.6 | 16.2 + 17.4 | 3.2 | 152,100 | 63,900 | 58,100 |
| Literal, in a transaction | 10.8 | 21.6 + 20.4 | 3.9 | 128,700 | 88,500 | 47,200 |

The agent's figure includes its polling, without which a lookup of sysbench took 9 to 12. In autocommit, batches save PostgreSQL 18 (prepared) or 39 (literal) of what it needs behind PgBouncer,
so the whole system uses no more CPU time there. **In a transaction, twice PgBouncer's cost is missed.** So it is with one client: a lookup takes 37 µs directly, 55 through PgBouncer and 140 through Kiloshard, whose proxy does not poll on 6 CPUs.

For a prepared lookup, half of the proxy's samples are in the kernel, mostly sending the reply over TCP as PgBouncer does. The agent's are 26%. No Java method has more than 3%, and the samples gather on each object's first access.

## Changes

| Change | Gain by itself |
|---|---|
| [Literal SQL is matched, not parsed](literal-patterns.md) | TPC-C +46%, in the two warm pairs |
| Varying nested literals become parameters | 7 to 8 times for such statements |
| A batch's reads are answered before its commit | Standard mix +7.5% ±4.0 (24 shards, 384 connections, 10 pairs of 0.8 s) |
| A second loop for a proxy that has all the clients | TPC-C from 852-1,031 to 1,094-1,282; lookups from 58,100-70,200 to 65,300-88,800. Not alternated, since it needs a restart |
| A pinned agent loop polls before it sleeps | With a fixed window: standard mix at 24 connections +6.4% ±4.1; TPC-C +2, +6 and +9%; lookups +5, +34 and +19% with two proxy loops. The backoff was added afterwards |
| A lease compares settings by identity | 4% of the agent's profile for lookups; not timed |

Intervals are standard errors.

### Reads before the commit

The reads of a batch run before its writes, so their results are those of a separate batch that ended just before. The reply fence now begins with the commit instead of with the batch.
Otherwise it would hold those reads whose bucket the batch writes. `MixedBatchTest` holds and fails a commit with a deferred trigger.

### Spare loops

Most tools accept one URL, and `up` gave each of its two proxies half of the loops. That one loop ran or waited for its CPU all the time, while 26 to 43% of the host was idle.

| Option | Verdict |
|---|---|
| Twice the loops in each proxy | Rejected. With all four in use, the standard mix lost 16 and 9% at 384 connections, and 23 and 7% at 32 |
| Move sessions to another loop when one saturates | Not built. A session's gateway, timers and futures belong to its loop |
| **Spare loops that get new connections while the other proxy has fewer than four** | Chosen. A client that fills one proxy before it connects to the other gets too many loops |

### Polling

| Who polls | Result |
|---|---|
| Proxies and agent, for 200 µs | Standard mix at 24 connections −22 and −13%. The proxies share their CPUs with backends |
| The same for 50 µs | −7% |
| **The agent, for 100 µs, yielding** | See above. Its backends are kept off its CPU, so that time was idle |

After a poll that times out, the loop sleeps eight times. Sparse events thus cost at most 11 µs each. A pacing loop does not poll, because the pacer would count it as load.

## No gain, or not built

| Option | Result |
|---|---|
| Let backends use the agent's CPU | −36% ±2, with 39% of the host idle. Linux queues them behind their waker |
| The commit log's thread on the agent's CPU | −3% ±5, although a write waits 0.9 ms for it at 24 connections |
| Idle-priority spinners that keep the virtual CPUs awake | Invalid: their autogroup had a full share, and the rate fell by 60 to 90% |
| A dedicated path for a pinned backend | Not built. TPC-C's shard log has no bookkeeping but BEGIN and one statement before COMMIT. The checks and futures that such a path could skip are about a quarter of the agent's samples and a fifth of the proxy's: 12 of about 170 µs per statement (calculated). It would be a second copy of the admission rules |
| Shorter reply waits of the clock | Under 2% of the replies wait at all |

## What stands in the way

The [manual](../docs/benchmark.md#pgbench-sysbench-and-tpc-c) has the rates. The host's load average rose from 70 to 130 during those rounds, which slowed Kiloshard more than PostgreSQL. Earlier single runs gave
ratios of 0.22 for tpcb-like and 0.16 for `oltp_read_write`, and TPC-C had 0.54 to 0.66 of the PostgreSQL runs before and after it. A run on an idle host is still missing.

One round of eight traffic shapes on 4 CPUs had a geometric mean of 0.33, against 0.32 at commit c59aa665. Only `in_list` fell by more than a tenth, from 0.33 to 0.22; the cause was not examined.

CPU per transaction, in one run each:

| Workload | PostgreSQL alone + client | Shards | Agent | Proxy | Client | Limit |
|---|--:|--:|--:|--:|--:|---|
| `oltp_point_select` | 23 + 8 | 16 | 11 | 14 | 14 | 0.6 allows 52 in all, with no idle time. 32 connections leave 20% idle, and a batch has 2.5 statements. One agent loop cannot exceed 90,000 a second |
| TPC-C | 2,040 + 430 | 2,090 | 900 | 810 | 730 | Six wake-ups for each of 27 statements. With free proxies and agents, the ratio would be 0.88 |
| tpcb-like | 270 + 62 | 930 | 330 | 200 | 100 | Nearly every transaction spans shards. Shards and client alone exceed the 950 that 0.35 allows |
| `oltp_read_write` | 1,270 + 280 | 5,640 | 1,790 | 990 | 820 | Its four ranges of 100 keys run on every shard, and its writes span three. Shards and client alone exceed the 5,200 that 0.3 allows |

PostgreSQL plans a range again for each execution, because the generic plan expects 0.5% of the table. That takes 80 to 90 µs with the bucket filter, on each shard, or 15% of `oltp_read_write`.
Sending each shard its keys as an array would remove the filter and the planning. It was not built, since few applications ask for ranges of a hashed key.

### The standard mix

24 shards and 384 connections: the shards need 71 to 84, the agent 25 to 32, the proxy 23 to 24, and 9% of the host is idle. That idle time is mostly on the agent's own CPU. One shard's statement log, without the waits for flushes:

| Work | Share |
|---|--:|
| Buyers' pages | 30% |
| INSERT and UPDATE of orders | 21% |
| Transfers, which are 1.6% of the operations | 22% |
| Lookups | 11% |
| The batches' bookkeeping statement, at 100 µs | 7% |
| Merchants' pages and the rest | 9% |

The clients' own statements are 62%, so removing all bookkeeping and all transfers would not take a third off the total. A closed loop with 16 connections for each shard already has batches of about 13.
The target needs cheaper transfers and a cheaper mark, and then more connections than the 25 ms limit allows.
