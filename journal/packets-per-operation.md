# Packets per operation

## Problem

64 shards sent 3.4 packets per operation for 1.23 messages, and used 1.53 times the CPU time per operation of 8 shards. The guess was that the 19,200 sparse connections caused both.

Eight shard VMs with 288 proxy event loops give each agent as many connections as the full size does, for an eighth of the cost. All runs here offer 43,500 ops/s.
Each column is one window of about 20 s. `benchmarks/monitor-host` counts the TCP segments.

| Segments per operation | 288 loops, before and after the next column's window | With `DelayedAckHandler` | 42 loops, with the handler half of the time |
|---|--:|--:|--:|
| Requests and replies, with commit messages and heartbeats | 2.11, 2.10 | 2.11 | 2.03 |
| Cache changes and polls, which carry the leases | 0.34, 0.28 | 0.34 | 0.34 |
| ID refills | 0.08, 0.08 | 0.08 | 0.02 |
| Pure ACKs from proxies to agents | 0.59, 0.56 | **0.39** | 0.26 |
| Other pure ACKs | 0.14, 0.20 | 0.15 | 0.24 |
| Sum | 3.26, 3.22 | 3.06 | 2.88 |
| Agent, CPU µs | 120, 120 | 120 | 126 |
| Tunnel, CPU µs | 169, 164 | 164 | 171 |

One of the six generators missed its start in the first two columns, so 240 of the loops had traffic. With standbys, WAL and its acknowledgements add 0.36 segments.

## Options

| Option | Result |
|---|---|
| **Return a socket to delayed ACKs after 40 ms without a write** | Kept. Linux leaves that mode when a delayed ACK times out, and acknowledges the next reply at once. It saves 6% of the packets, and no measurable CPU time |
| A relay on each proxy host | Not built. The last column is its upper bound: as few connections as a relay has, without its own two wake-ups per message. Neither the agents nor the tunnel gained |
| Linger before a write | Not built. At 22 requests a second on a connection, 5 ms would join a tenth of them (calculated) |
| Coalesce changes, acknowledgements and leases | They already share one poll for each pair of agents, and are a tenth of the packets |
| Delay ACKs for longer than 40 ms | Linux has no socket option for it |

So the guess was wrong. Half of the time of a proxy's and an agent's loop is in the kernel, where waking a thread and switching to it are the largest items (19 to 24% of all samples).
No Java method has 2%. A loop that sleeps between messages pays that for each of them, however many connections it has. A closed loop on 8 shards saturates its processes, and one on 64 waits
for its slowest VM while the others sleep.

## Single ID requests

A proxy asked a second server after 3 ms of silence, which is this network's round trip. Each call was also its own request.

| 200,000 requests a second through 300 proxies | ID servers | p50, ms | p99.9, ms |
|---|--:|--:|--:|
| Before, one run | 3 | 25 | 124 |
| The delay follows the round trip, and calls during a request share the next one; three runs | 8 | 3.7 to 3.9 | 55 to 61 |

The three changes were not measured apart. There are now 0.5 requests per call. The echo's p99.9 was 38 ms, so only prefetching could reach 10 ms here.
It was rejected, because a client could then see one server's IDs decrease across two proxies.
