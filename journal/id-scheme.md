# IDs: segments against clocks

## Problem

200,000 IDs a second must never repeat, should sort by time, and must carry a bucket.
`NaiveIdServiceTest` runs the obvious designs at that rate for 2 simulated seconds:

| Design | Fault | Result |
|---|---|---|
| Wall clock and sequence | Clock steps back 200 ms | 40,000 duplicates |
| Counter, checkpointed every 500 ms | Failover | 46,000 duplicates |
| Counter segments of 100,000, fetched when empty | 20 ms store latency | 12,000 stalled calls |
| Leased time segments | Each of the above | No duplicate, no stall |

## Decision

A segment is an interval of *time*, leased by compare-and-set before use. That gives a segment
counter's safety and a clock's ordering: the clock only chooses where in the segment to continue.
All servers are active, so there is no failover to get wrong.

- **One segment per process, only ever extended.** Keeping separate grants would make the server skip
  its 10 s reserve after every compare-and-set with an unknown outcome, which is exactly when it needs
  the reserve. The stored ceiling names its holder, so a later confirmed extension proves that nobody
  else was granted the gap.
- **No "ZooKeeper is away" mode.** The server follows the clock only up to 8 s below its ceiling. When
  renewals stop, it reaches that bound and counts densely by itself.
- **The clock is monotonic time with a 1% slew.** Accepting a forward step that a majority of *wall*
  clocks agrees on was the first idea. It fails when one time source steps them all by a year, and a
  ceiling in the future can never be lowered. Peers therefore report their bounded clocks. The first
  server of a cold start has only the ZooKeeper leader's clock as a witness.

## What the simulation found

`LeaseSimulationTest` (seed 335) issued overlapping ranges. The leaser recorded that it held the server
number, then wrote the local high-water mark, then published the segment. If the write threw, the next
renewal "extended" an empty segment that began at 0. The holder is now recorded last.

## A replaced server that resumes

The first design let a resumed server issue until its next renewal showed it the successor, on the
guess that no client would reach it in those few milliseconds. On an overloaded host
`IdServiceFaultTest` did: a new client got IDs 8 s below the successor's. They were unique, but out of
order.

A lease that expires would close the gap, but would also stop every server seconds after ZooKeeper
does. The second design (commit `330dd5c`) detected the pause instead. That left a server that keeps
running while it is cut off from ZooKeeper: it cannot tell that from an outage of ZooKeeper, and used up
its segment below its successor's IDs.

| Option | Why not |
|---|---|
| The successor waits for the old process to answer | A dead host never does, and that is the usual reason for a replacement |
| The successor takes an unused number | There are 8 |
| Proxies discard lower IDs | Kept, but a proxy that has not seen the successor knows nothing |
| The other ID servers are witnesses | Chosen |

A server needs a confirmation every 3 s from ZooKeeper or from *any one* witness, and a successor tells
*all* of them. The asymmetry favors the frequent case, an outage of ZooKeeper, over the rare one. The
ceiling record lists the witnesses that are still to be told, so a successor that crashes passes the duty
on. A restarted witness confirms nothing until it has read ZooKeeper. A restart at the same address does
not wait, because owning the port proves that the old process is gone. `SuccessionSimulationTest` checks
the order across rival processes for 1,000 seeds. With real processes, a server whose ZooKeeper traffic was
dropped stayed ready. When a successor started 10 s later, the old server stopped 2 s before the new one
became ready.

## Latency through faults

`IdServiceFaultTest` with `-Dids.rate=200000 -Dids.phase.millis=5000`: three ID servers and three
ZooKeeper members as processes, one row ID per RPC, open loop, about 10.5 million IDs a run. A run has
three clock steps, three kills with an emptied disk, a paused server that returns after its
replacement, and a ZooKeeper leader kill. The 32-core AMD EPYC host was shared (load average 3 to 9),
and the variants ran one after another, not alternately. No run had a duplicate, an order violation or
a refusal. The median was 0.35 to 0.55 ms.

| Variant | p99.9 of each run, ms | Worst request, ms |
|---|---|---|
| Ask another server when a *request* takes 50 ms (servers limited to the C1 compiler) | Collapsed; 10,125 in the last phase | |
| Ask another when the *server* is silent for 50 ms (default compilers, bounded generator bursts) | 50.4, 50.7, 50.6 | 121 |
| The same with 3 ms (chosen) | 16.3, 13.6 | 51 |
| 3 ms, generator's history preallocated (reverted) | 20.2 | 38 |
| 3 ms, generator on ZGC | 13.9, 6.7, 10.8 | 57 |

Hedging by request latency triples the load of a service that is already behind. The second row
changed three things at once, so it does not show how much of the collapse that caused. The 3 ms delay
also helps after a restart: clients leave the cold JVM, and those phases went from 20-101 ms to
9-40 ms.

The target of 10 ms was met in one run of six. The safepoint log of a G1 run shows generator pauses of
13 to 21 ms, which no hedging can hide. The guess that copying the ID history caused them was wrong.

### On an idle host

These runs used an idle 32-core machine, and end with the loss of all ZooKeeper members. Phases last 2 s
in the first five rows and 5 s in the last two. The test now also reports how late the generator sent each
request, which was most of every large peak.

| Variant, each adding to the one above unless stated | p99.9 of each run, ms |
|---|---|
| As before: 2 generator loops on G1 | 33.5 |
| Generator on ZGC, Netty's leak detection off | 27.2, 19.5 |
| New requests leave a server that takes 3 ms | 56.5, 17.1, 36.7 |
| 8 generator loops | 22.9, 21.1 |
| 8 loops, without leaving a slow server | 29.3 |
| 4 loops, leaving a slow server, no optimizing compiler in any process | 421.4 |
| The changes below (chosen) | 7.0, 10.8, 5.2 |

The guess behind rows 4 and 6 was deoptimization, because the peaks came at the first fault of each kind.
Row 6 had a send delay under 3 ms in three phases, but stalls of up to 0.5 s in others. Reading the client
and the collection logs gave three causes, which were changed together:

- **The client amplified its own delays.** Each request had a 3 ms timer, which could expire before the loop
  had sent the request. A late client then asked every server, and connected again to the dead one. Silence
  is now counted in ticks of the loop, with one timer for each server, and a server that failed is skipped
  for 100 ms.
- **Most processes had one full collection** of 29 to 80 ms on a busy host, from the metaspace or code cache
  threshold. Two JVM options remove it.
- **The generator's collections.** It now has a pre-touched heap, the parallel collector and its history
  outside the heap. Its median pause is 1.2 to 1.4 ms.

Neither leaving a slow server nor dropping the optimizing compiler has a gain shown by itself. The
remaining peaks are the generator's: in the three phases with the highest p99.9 (17, 17 and 43 ms), its
send delay was 12, 14 and 37 ms. Refills come every 500 ms, and 9 of the 12 phases without a process fault
have a p99.9 under 10 ms.
