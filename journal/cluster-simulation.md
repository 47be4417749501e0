# The cluster simulation

## Problem

The classes that were fixed most often ran in no simulation: `ReadValidator`, `Dispatcher`, both `Transaction` classes and the agent's admission. `IsolationSimulation` had its own three lines of validation,
which did not change while the real code doubled.

## Where to cut

| Option | Result |
|---|---|
| The real proxy over `ShardTransport` and the simulated agent | Rejected. It omits batches, pinned backends, reply waits and the commit pipeline |
| A model behind an interface of `Backend` | Rejected. It needs a new interface on the hottest path, and omits the rules of Sync and errors |
| **Simulated Netty channels, and a model that speaks PostgreSQL's protocol** | Chosen. Everything from `SessionGateway` to `Backend` is the production code, including the handshake, heartbeats and codecs |

| Production seam | For |
|---|---|
| `Environment` | Time, randomness and blocking calls. It is a scoped value. Netty's `Ticker` has another origin than `System.nanoTime`, so a partial conversion would have been wrong, and it has neither a wall clock nor randomness |
| `Transport.VirtualNetwork`, `RpcServer.serveChannel` | Connections |
| `DiskWitness`, and two overridable methods of `ShardRuntime` | Files, ZooKeeper, JDBC and background threads |

`MvccStore` has xids, row versions, row locks, prepared transactions, and snapshots with xmin, xmax and xip. It imports exported and constructed snapshots, and fails if one treats a running xid as finished.
`SqlInterpreter` recognizes statements by their text, and fails on an unknown one. Each row is the list of the transactions that wrote it, so `History` can check P3, P5 and P7 exactly.

A seed chooses the statement shapes, the load, the delays and the kinds of faults: slow nodes, pauses of up to 4 s, crashes of agents and proxies, and a frozen counter. Each seed omits about half of the shapes and of the faults.
With all shapes at once, the removal of the order check was first noticed in the 24th seed; with half, in the 12th. Those are single runs.

**A wrong guess.** Blocking control calls first ran the event queue recursively, as the older simulation does. Beside a paused agent, overlapping inquiries nested until the stack overflowed, and a future swallowed that error.
They now have virtual threads, of which only one runs at a time.

## What it found

[A cursor imported a cut's snapshot](bugs/cursor-imports-cut.md), in 10 of 500 seeds. After the fix, 700 seeds with about 280,000 statements had no violation.

## What it notices

`ClusterSimulationTest` removes four rules itself. In addition, each rule below was removed from the production code once, and up to 200 seeds were run. The test runs 80, and `-Plong` 1,000 new ones.

| Removed rule | First failing seed |
|---|--:|
| Fences | 0 |
| Fences of inherited parts | 95 |
| Validation | 1 |
| Validation of commits between two steps | 77 |
| The order check | 11 |
| Its probes | 38 |
| A cut holds prepared commits | 0 |
| A cut holds new commits | 29 |
| A cut awaits earlier commits | 0 |
| A cut raises the clock | 11 |
| A cut omits the rows of unresolved parts | 8 |
| One timestamp for all calls | 7 |
| An agent confirms that timestamp | 28 |
| A read at it awaits earlier commits | 0 |
| Its read of the current state is checked afterwards | 33 |
| A constructed snapshot hides later xids | 0 |
| Its xmin is derived from them | 7 |
| An inquiry raises the clock | None |
| A cut is repeated after a shard's restart | None |
| A held cut awaits local commits | None |
| A write's hold lasts until it has its snapshot | None |
| Validation counts the commits in progress | None |
| A rejected attempt is rolled back | None. The check for remaining effects then gives `40001`, which is no violation |

The simulation is no evidence for the last six rules. The first five probably need a commit, a crash or an inquiry within a short interval of a read, which its random delays rarely produce.
`IsolationSimulation` has far more commits and crashes, and notices the first, so it stays for commits, fences and cuts, without validation.

## What it omits

The planner and the operators, whose calls `Workload` imitates; pages and their caches; moves, DDL, standbys, crashes of PostgreSQL, VACUUM and subtransaction IDs; and the deadlock detector, in whose place any lock wait of 300 ms gets `40P01`.
