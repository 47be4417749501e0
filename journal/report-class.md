# Reports beside order traffic

## Problem

A GROUP BY over all orders runs on every shard at once, with parallel workers. With more shards than cores it took most of the CPU, and
its first 50 ms blocked a batch. Many such statements could also take every backend that transactions need.

## Recognizing a report

| Option | Verdict |
|---|---|
| By the plan: a scatter with an aggregate and no equality | Wrong both ways: `count(*)` of a small table, and a scan under any condition |
| By elapsed time, as for leaving a batch | A trap. A stall of the host marks a key lookup, which is then slow because it is marked |
| **By the backend's CPU time**, 25 ms | Chosen. Reading another process's CPU clock is one system call. A statement starts as a report if half of its recent executions were |

The first version counted executions when they started. A burst of 24 equal reports then looked like 23 fast statements, and bypassed the limit.

## Limiting it

| Option | Verdict |
|---|---|
| Fewer backends | Needed, but not enough: one report is one backend on each shard. It applies only outside transactions, because reports that hold a backend on one shard and wait on another would deadlock |
| CPU affinity | Reversible without privileges, but slows a report on an idle host, and the order traffic on its CPUs |
| A cgroup | Needs delegation, which a local cluster lacks |
| **`SCHED_IDLE`** | Chosen. A waking backend preempts it at once. Leaving it needs a privilege, so the pool closes a backend that cannot |

A transaction returns to normal priority at its first write, since others could wait for its locks. Parallel workers are children of the
server, so a known report runs without them.

## Measurements

16 shards on 8 CPUs, 1 million orders, 3,000 operations a second beside one continuous report, alternating runs of 10 s. The host was overloaded by other work, so
compare the rows only with each other.

| | `get_order` median, ms | p99, ms | Reports completed |
|---|---|---|---|
| Before | 1.9, 5.0, 4.7 | 26, 31, 30 | 174, 115, 97 |
| After | 1.3, 1.1, 1.7 | 18, 13, 24 | 119, 83, 70 |
| No report, in later runs | 2.4, 1.6, 0.9 | 13, 9, 8 | |

The median returns to that without a report, at the cost of 30% of the reports. The p99 does not: beside the runs without a report, it was 37 and 17 ms with one.
The likely cause, not confirmed, is a preempted report that holds a buffer lock. Disk bandwidth is not limited.

## 64 shards on one host

`marketplace` had no score at all: 4,000 operations a second on 16 cores gave a `get_order` p99 above 50 ms. Trials of 5 s with 4 million orders, while other clusters used
the host's other cores:

| State | `get_order` p99, ms | `place_order` p99, ms |
|---|---|---|
| As above | 47, 52, 61, 56, 59 | 91, 91, 124, 112, 96 |
| The same, with all shards in one CPU cgroup | 25, 22 | 60, 59 |
| Instead, nice 19 for a report's autogroup | 56, 64 | 120, 152 |
| And a lower threshold for scatters, and a proxy that yields | 18, 17 | 54, 56 |

There were three causes, and the first fix alone gained nothing. The last two were not timed apart.

1. **`SCHED_IDLE` has no effect between autogroups**, and every backend calls `setsid`. That is a likelier cause of the p99 above than buffer locks. The agent now lowers the group
   too. Without CAP_SYS_ADMIN, Linux allows ten such changes a second, so a backend that cannot be restored stays in the pool for later reports instead of being closed.
2. **This report was not classified.** It needs 11 ms on each shard, so it ran in the batches, and took all 16 CPUs for 50 ms. A scatter's threshold is now divided by the agent's shard count,
   down to 5 ms. A batch hides a statement's CPU time, so a scatter that took that long in elapsed time runs alone once in 10 s.
3. **The proxy's loop merged 259,000 partial groups in one task of 40 ms.** It now polls its sockets after each large batch. An unsorted merge also removed and added
   its heap entry for every row, which was 44% of the proxy's samples.

An effective idle priority can starve a statement. In the [independent check](independent-check.md), four pages and an aggregate took 21 to 30 s on saturated CPUs, possibly for that reason. A report
that has not received its threshold of CPU time in 250 ms now gets normal priority for 25 ms, if the agent has the privilege. The table predates that.

## A quarter of the CPUs

`marketplace` still had a `place_order` p99 of 47 ms at 1,000 operations a second, with two thirds of the CPU time idle and the WAL in memory. Probes that were timed from a report's start put the
delay in its first 100 ms, while 64 backends occupied all 16 CPUs. Even a sleeping process woke 5 ms late.

The explanation that fits is that idle priority only sets the share. Backends use `SCHED_BATCH`, and across autogroups they preempt nothing, so each of a transaction's wake-ups waits for ticks of 4 ms.

| Option | Verdict |
|---|---|
| Confine reports to some CPUs | Not built. A cut holds commits until every shard has its snapshot, and 16 backends on one CPU would prolong that |
| Permits that all reports share | Not built. A short report would wait for a long one, and a lock wait would block the others |
| **Bind on all shards at normal priority, then run with permits for each report** | Chosen. An event loop gets its share of a quarter of the CPUs. Without other traffic there is no limit |

Ten reports each, in one run beside 3,000 operations a second. A figure is the median of the probes' worst latency in the worst 50 ms of a report.

| | Key lookup, ms | Transaction on two shards, ms | The report, ms |
|---|--:|--:|--:|
| Before | 13 | 44 | 650 to 890 |
| After | 6 | 12 | 890 to 1,110 |

The first execution of a new report is not yet known as one, and has no permits.

## Finding scatters

A proxy samples statements that reach over two shards, in proportion to duration times shard count, so that parsing one for `status` costs
nothing measurable. It suggests an index from the statement's equalities and sort order. An index that exists on the shards decides
between several equalities, as it has no statistics.
