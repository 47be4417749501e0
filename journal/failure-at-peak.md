# Losing a machine at peak

## Problem

On 8 shard machines with standbys at 50,000 operations a second, a partition of one machine stopped its shard's writes for 6.0 s and its partner's for 2.8 s. Requests for the
other shards fell from 36,000 a second to none, and were still 10 s behind when the run ended. The target is 1.5 s. The logs gave the steps:

| Step | Before, s | Now, s | Change |
|---|--:|--:|---|
| The primary's probe times out | 2.15 | 0.85 | A timeout of 750 ms, and rounds of 100 ms |
| Promotion | 0.15 | 0.05 | Poll every 5 ms; `pg_promote` polls every 100 |
| The fence | 1.27 | 0.25 | It starts at the last WAL received, so it overlaps the detection |
| Activation, with the wait for page leases | 1.23 | 0.1 to 0.2 | The fence covers those leases |
| The client's next write | 1.2 | 0.2 | The proxy closes the dead connection, and the new primary is not overloaded |

The floor is the longer of the detection and the leases, 1.05 s, plus one activation.

## Overlapping the waits

A promotable standby has every acknowledged heartbeat. If its replay position has not moved since time T, and the promotion ends at that same position, no lease of the old
primary lasts beyond T plus its length. Otherwise the fence starts at the promotion, as before. With the final position left unchecked, the simulation finds a stale read.

A page lease is granted under a read lease, so the fence covers both in turn: 450 ms and 500 ms, down from 1 s each. The new agent must know that it may skip its own wait.

| Evidence that the fence has covered the page leases | Verdict, by reasoning |
|---|---|
| The agent sees the fence | The controller may lift it first |
| The routing term has changed | After A → B → A, an agent with stale routing records the wrong term |
| **The WAL timeline has changed** | Each promotion has its own, and passes the fence |

The price of shorter leases is that a commit or an event loop that stalls for about 350 ms now delays reads and pages too.

## False failovers

A primary must be silent to the controller **and** its standby must receive no WAL, although heartbeats write some every 100 ms. One bad link gets three times the timeout. While a probe
waits for a silent node, the others are probed again every 50 ms; otherwise the standby's status was as old as the timeout.

One unplanned failover occurred in each of two overloaded runs on 64 machines. The first was of a VM that lost a third of its CPU time, and whose agent completed no handshake for 3 s. The cause of the second was not found.
A mass failover had another cause; see `cache-refill.md`.

## Keeping connections for the other shards

| Option | Result |
|---|---|
| Every request waits | The baseline above. A merchant page needs every shard, so 8% of all requests wait even at 64 shards |
| Fail once the agent has been silent for 300 ms and half of the sessions are busy | 103 errors in 75 s without any fault, on 16 machines. VMs stall for that long about twice a minute |
| **The same, after the failover timeout** | Kept. Errors begin only when the shard is being replaced |

A switchover causes no such error, because the old primary's agent keeps answering. The limit counts busy sessions, not waiting ones, so it also covers those that wait elsewhere.

`53000` within a failover of 2 s was questioned again, and kept. At 68,000 ops/s on 16 shards, the requests for two shards and the pages would occupy all 2,700 connections in 0.2 s (calculated).
The choice is between a retryable error for those and no service for all, and `failover_wait_percent = 100` selects the latter. One case was wrong: a shard that served again still gave `53000`
on any retry while its other machine was down. The error now also requires that the shard has completed nothing for the failover timeout.

The lost machine also caches listings, and writes to them wait on **every** shard until its page leases end. That wait used to hold all reads of the write's bucket, and 70% of the buckets
within a second (calculated). It now holds reads of the write's shard key. Those writes and the hot buyers still wait for up to 0.55 s, which is more than 1% of the requests.
Only a cache that writes never wait for would remove that.

A proxy closes its connection to an agent that has been silent for 300 ms and serves no primary. That failed three statements in a rolling restart on a busy host. The likely
sequence is that a cold agent stalled just after its promotion, which the proxy's routing table lacked. A standby's agent now keeps its connection while the proxy is trying it instead of the primary's.

## Result

| Cluster | Write pause of the lost primary, s |
|---|--:|
| One host, light load, paused primary and agent | 1.3 |
| 16 machines at 80,000 ops/s: pause, partition | 1.6, 2.3 |
| 64 machines, overloaded, nine faults | 1.6 to 3.1 |

On 64 machines the election came 0.9 to 1.0 s after the fault in the one run whose log was kept. The rest of the miss is the new primary's host, which is then the busiest of the cluster.
The limit on waiting sessions kept the other requests' rate during the outage itself, but not after the promotion; see `many-machines.md`.

## TLS doubled the detection

That last conclusion was partly wrong. Pauses and partitions took 1.9 s even on an idle cluster, and a power loss 1.2 s. The controller logged a lost session 1.5 s after the fault, which is two timeouts.
After a read has timed out, the JDBC driver closes its TLS socket, and the JDK reads once more with the same timeout. No test on one host had failed over with TLS.
`ProbeSocketFactory` closes the TCP socket first.

| Write pause on 8 machines with TLS, s; one fault each | Before, 36,000 ops/s | After, 33,000 ops/s |
|---|--:|--:|
| Lost primary: pause, partition, power loss | 2.06, 2.60, 1.73 | 1.39, 1.39, 1.63 |
| Lost standby: the same | 1.93, 1.91, 1.22 | 1.15, 1.14, 1.09 |

With 200 spare connections for each proxy, the other requests kept their rate. Their p99 was 450 to 480 ms in the second of the fault, which is the wait of writes for the lost agent's page leases.
After the partition it reached 860 ms once more, while the host with two primaries worked off its backlog.
