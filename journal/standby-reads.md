# Reads from standbys

## Problem

Standbys are half of the hardware and served nothing. A read there must show every acknowledged write and only whole transactions, and must delay neither commits nor a failover.

A standby replays in WAL order, which is not timestamp order. So it needs a [constructed snapshot](constructed-snapshots.md), and has a difficulty that a primary lacks: it records the parent of a subtransaction
only in rare cases. Hiding a commit's ID therefore leaves its subtransactions visible, and a running subtransaction that a file omits is marked as aborted.

## Options

Only the chosen ones were built. The figure of 36% is from an earlier prototype.

| Who runs the query | Verdict |
|---|---|
| The standby's agent | It has no ownership, catalog, fences or history. It would ask the primary's agent for all of them, before and after the query |
| **The primary's agent, over a connection to the standby** | Chosen. Admission, the horizon and the read lease apply unchanged, and a fallback needs no proxy. The rows pass through the primary's host |

| Snapshot | Verdict |
|---|---|
| The standby's own, after it has replayed a position | Exact for one shard. Across shards it shows parts of transactions |
| The standby's own during a cut | Holds commits until the slowest standby has replayed |
| The primary's file | A file of another server can destroy rows, and lacks the subtransactions |
| **The standby's own, made to hide what the primary's constructed snapshot hides** | Chosen, for reads of one shard too, so that there is one mechanism |

| Subtransactions of a hidden commit | Verdict |
|---|---|
| Use the primary if any ID in the range is unknown | 36% of reads fell back when 3% of transactions had savepoints. Heartbeats and the index feed add unknown IDs |
| Use the primary if a hidden commit may have had one | Every trigger may have an EXCEPTION block, so a table with a trigger would never qualify |
| Read the commit records with `pg_walinspect` | Needs an extension in every database, and decodes up to 500 ms of WAL for each read |
| **`track_commit_timestamp`: a subtransaction has its parent's commit time** | Chosen. It takes 10 bytes for each ID. If a shown commit has the same microsecond as a hidden one, the primary runs the read |

| Keeping the row versions | Verdict |
|---|---|
| `hot_standby_feedback` | It reports at most once a second, so every hot row would keep a second of versions, with or without reports |
| **The primary's holder, which outlasts the read** | Chosen. It costs what a report on the primary costs. The standby's own holder starts only once its xmin has reached the primary holder's, so no cleanup record conflicts |

| A query that blocks replay, by a lock or a buffer pin | Verdict |
|---|---|
| `max_standby_streaming_delay = 100ms` | Built first (b4ec9f01). On a standby that lags by more, PostgreSQL then cancels every conflicting query at once, also the controller's probes during an election |
| The primary's agent ends it | That agent may be the one that has failed |
| **The controller ends the readers after two blocked probes** | Chosen. It ends all readers of that standby, since PostgreSQL does not name the holder of a pin |

A suspended portal would keep a pin for as long as its client waits, and could not move to the primary after its first row. So the agent stores the whole result first.

## The guard

`StandbySnapshotFile` keeps the primary's rule: a file is a real snapshot of the same server process, and can only hide more. It lowers xmax, adds IDs and derives xmin.
An ID is omitted only if that standby has reported it as finished. Wrong input from the primary can give a wrong answer, but cannot mark a row.

- Each backend of a session must have the same postmaster start time, so a position or a snapshot never outlives a restart or a rebuild.
- The standby's last epoch must be this agent's, with this primary's start time. WAL positions of another history would mean nothing.
- File names contain a random session ID, because no epoch fences a standby, and a paused one can still run an old session's write.
  Every session therefore leaves files behind: up to 68 on one standby after two minutes with blocked replay and faults. SQL cannot delete a file, so the node's launcher deletes those that are an hour old.

## Wrong guesses

- An overflowed snapshot seemed rare enough for a fallback. But with `wal_level = logical`, one savepoint before a transaction's first write overflows the standby's snapshots, and the first test got almost no standby reads.
  Older minor releases export no IDs at all then. The agent now asks `pg_xact_status` for each ID from xmin to xmax, up to 200,000.
- Closing the connections seemed to end a query. It ran on until `client_connection_check_interval` was set.

## Measurements

`benchmarks/standby-reports --shards 4` at commit a7b02c5d, on 12 CPUs that all nodes and clients share: 2 million orders, 8,000 operations a second, and two clients that repeat a GROUP BY of all orders
by 10,000 merchants. Four alternating rounds of 12 s, with the p99 of the slowest operation:

| Reports | p99, ms | Reports a second |
|---|---|---|
| None | 21.2, 16.8, 16.4, 20.2 | |
| On the primaries | 40.5, 42.0, 43.0, 37.7 | 3.0, 3.0, 3.0, 3.8 |
| On the standbys | 36.3, 48.2, 41.3, 34.0 | 2.9, 2.8, 2.9, 3.7 |

**The target of at most 10% is missed:** the p99 doubles, as it does with reports on the primaries. One host cannot show the gain, because the standbys use the primaries' CPUs. The cause is not known.
The proxy and the agents handle 40,000 groups for each report on the main job's event loops, wherever the scan runs. `GROUP_COLUMN=status` would separate that, but its one run lost most of its CPU time to other virtual machines.

Lookups by key with `pgbench`, in single runs of 3 s on an overloaded host: 0.9 ms on the primary and 4.3 ms on the standby for one client, and 13,500 against 4,100 a second for 16.

## Tests

- `StandbyReadTest` runs each plan beside transfers with savepoints, and ends a report by a pause, a kill, DDL, a switchover and a failover. It fails if the subtransactions of hidden commits are not searched.
- With `up --standbys 1 --postgresql kiloshard.read_from=standby`, `bin/verify` checked 280,115 operations under 22 faults and 5 switchovers, and the independent checker 24,132 operations with 13,322 reads on standbys. Neither found a violation.
- Single runs by hand compared about 75,000 shard reads on standbys with the expected totals, beside transactions with up to 200 savepoints, and ended with `amcheck` on every node. They covered failovers, DDL, moves and an upgrade from 32eb72d9 on PostgreSQL 15,
  and a wraparound of the IDs and an added standby on 18. No answer was wrong. With six reports that blocked replay by a pin or a lock, a failover paused writes for 1.4 and 1.5 s, against 1.4 s without a conflict.
- The cluster simulation does not read from standbys, and no automated test wraps the IDs around on a real standby.

## Not built

- **REPEATABLE READ.** Its retained snapshot can be copied in the same way, but only if a holder on the standby preceded its timestamp. So the history leases would have to carry the preference, and each statement would have to lock its tables on the primary.
- **Cheap lookups.** A lookup needs a base on the primary and three exchanges on the standby. Lookups could share those, and batch there.
- **Several standbys at once,** and a preference for a zone.
