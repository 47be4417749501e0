# Failover on stock streaming replication

## Problem

Every merchant page needs all shards, so a lost machine must be replaced within 5 s, with no lost write
and no stale read from the old primary. Any node may also return with an old or empty disk.

## Decisions

**Commits wait for all promotable standbys, not for a quorum.** With `ANY 1` of two, failover has to
detach standbys, compare them and promote the most advanced. With all-of-n, each has everything and its
promotion is the detachment, so failover is one compare-and-set and `pg_promote`. The price is that a
lost standby stalls writes until the controller releases it (2.5 to 2.7 s). The quorum was not built.

**Every node starts in recovery.** A primary that restarts as a primary from an old disk writes new WAL
on the same timeline. Once that overtakes the standby's position, the standby would stream and
acknowledge a different history, and LSNs could no longer be compared. Starting in recovery makes every
primary come from an election and have its own timeline. The price is that a restart needs the
controller.

**Promotability belongs to a server process**, identified by its start time, not to a node name.

**The new primary enforces the lease wait itself.** The first plan was to delay the routing update. But
after A → B → A, an agent with stale routing already believes in A and would write at once. Nodes
therefore start with a synchronous standby that does not exist, and the controller lifts that fence.

**The controller talks to PostgreSQL directly**, since the agent may be what failed. To fence a deposed
controller, opening a session terminates all others, and is followed by a compare-and-set before any
command.

**A reload is asynchronous.** Backends learn from the checkpointer whether to wait for standbys, so a
joining standby's target position is read only after a `CHECKPOINT` on a new connection.

## What went wrong

| Found by | Fault | Fix |
|---|---|---|
| Simulation, seed 0 | A standby whose replay lags by a constant two probes never counted as caught up | Join on the flush position; require replay only to a fixed target |
| Simulation, seed 1112 | A node that restarted between election and promotion kept streaming, never looked idle, and was never elected again | A sole member needs no comparison |
| First cluster | A diverged standby fetched the new timeline's history file, and then could not start | The launcher deletes history files that have no WAL |
| First cluster | PostgreSQL logged the password in `primary_conninfo` on reload | A password file |
| Paused machine: 6.2 s | The shard was back after 4 s, but requests sat behind a 3 s handshake with the old agent | The proxy retries them after 250 ms; inherited prepared transactions are resolved at once: 4.4 s |
| Paused standby: 4.6 s | The probe's timeout and the stall timeout ran one after the other | A short stall suffices once the probe has failed: 2.7 s |
| Kills during moves | A backend survived its postmaster, blocked on a lock, and prevented every restart | The launcher kills such orphans |
| Switchover under load | A "not executed" reply made the proxy send the rest of other open transactions to the standby's agent | Transactions stay on their agent |
| TLS | The `postgres` account could read neither the CA file nor root's home directory | A copy of the file; a neutral `HOME` |
| `NullPointerException` in a switchover | The command reached a new leader before its first round had created the connections | They are created with the replica set |
| `epochs_pkey` violation after a promotion | An agent's epoch insert waits, invisible, for the fence to be lifted. A second attempt in the same second chose the same epoch. A test reproduces the conflict with an open transaction | The insert repeats on a conflict |
| Requests of 9.4 s under combined faults. Killing both controllers with the primary gave pauses of 7.3, 7.9 and 6.7 s | The restarted controllers waited for their own dead sessions to expire | A controller deletes the candidacy of its address at start: 4.3, 4.1 and 4.8 s, and in a later run 5.7, 5.5 and 4.8 s |

All of these figures come from an overloaded host, and before and after did not alternate. The log of the
9.4 s run was not kept, so its cause is inferred.

## Overflowed snapshots

A server in recovery accepts connections only after it has replayed a complete list of running
transactions, or a shutdown checkpoint. The list is incomplete while a transaction has over 64
subtransactions. A test with 300 savepoints, a checkpoint and a kill confirmed the consequence: the
restarted primary still refused connections after 90 s, so the controller could neither compare nor
repair it.

The launcher now detects the stall and ends recovery in single-user mode, which writes a shutdown
checkpoint. That breaks the rule that a restarted node writes no WAL. The checkpoint therefore goes on a
new timeline, elections use the fork position, and the node is rebuilt unless it wins. With primary and
standby both affected, writes resumed after 17.7 s and 10.9 s in two runs. The simulation does not model
this path.

Two alternatives were rejected without being built. Plain crash recovery appends to the old timeline,
where other nodes cannot detect the divergence. `pg_rewind` instead of a rebuild takes two nodes that
forked at the same position for one timeline.

## Latency of the other shards

The measurement in `docs/replication.md` first ran on a disk shared with other clusters, at a load average
of 92 to 157. Six runs of each fault were too noisy to separate a stall in the proxy or agent from disk
contention. On tmpfs the outliers of hundreds of milliseconds disappeared, which points to the disk,
although the load average was also lower (87 to 102).

| Fault | Write pause, s | Others' p99 before, ms | Others' p99 after, ms |
|---|--:|--:|--:|
| Primary killed | 2.0 to 2.8 | 13 to 139 | 10 to 1,793 |
| Primary paused | 3.7 to 4.1 | 15 to 1,023 | 12 to 1,027 |
| Standby killed | 0.5 to 0.6 | 17 to 119 | 15 to 329 |
| Standby paused | 2.7 to 2.8 | 6 to 47 | 10 to 624 |

## Removing a standby

The routing table lists a shard's nodes, and the replication record says which may be elected. A removal
changes both. The first two options were rejected by reasoning, and only the third was built.

| Option | Problem |
|---|---|
| Two writes, in either order | Between them, another controller can make the node promotable and elect it |
| A list of removed names in the replication record | A name could never be used again |
| **One ZooKeeper transaction.** Each claim rereads the routing table | One more read at each claim |

The controller keeps managing a shard whose last standby is gone. Its commits still wait for that standby,
its slot retains WAL, and its node starts in recovery until the operator edits the file. The simulation
with removals as a fault found no violation in 1,200 seeds.

## Evidence

- `FailoverSimulationTest` runs the production replicator with two rival controllers. It passed 15,000
  seeds once and runs 1,200 by default. It finds a stale read without the fence, and a lost write without the reload
  confirmation or the start-time check.
- One host, `bench verify` for 10 minutes with 993 bucket moves and 58 faults aimed at shards (primaries
  killed, destroyed and paused, alone and with their agent or both controllers): 44 elections after the
  first two, 27 rewinds, 4 rebuilds, 894,503 operations, no violation.
- Nine virtual machines, 5 minutes, 102 bucket moves and 8 machine faults (power loss, an erased disk, a
  pause, four kinds of partition): 463,320 operations, no violation. `docs/replication.md` has the
  pauses.
- One host, two standbys for each of two shards, 3 minutes, 106 bucket moves, 10 switchovers and 27
  faults of primaries, standbys and agents (12 of them old or empty disks): 344,815 operations, no
  violation.
