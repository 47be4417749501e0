# Latency of one client

## Problem

One client's `get_order` took as long as on ShardingSphere, and the target is half. A request wakes a process six times, four of
them in the proxy and the agent. On a virtual machine, waking an idle CPU takes longer than their work.

## Options

| Option | Verdict |
|---|---|
| Always poll for 300 µs before sleeping | 0.58 to 0.37 ms. Rejected: every timer and every moderate load would occupy whole CPUs, which the batch pacer and the copy budget take for real load |
| Poll while the host is idle | Not built: polling makes the host look busy, so it would oscillate |
| **Poll while 32 requests in a row come from one connection, each within 2 ms of the last** | Built, as `BusyPoller`. For an agent, that connection is one event loop of a proxy |

Median ms on 8 shards and a busy host, in two trials of 2 s:

| Sleeping | Polling | Polling and yielding |
|---|---|---|
| 0.93; 0.83 | 0.28; 0.36 | 0.41; 0.30 |

The yield gained nothing there. It stays because a backend that is woken on its agent's CPU does not preempt it.

On 64 shards and a quiet host, three alternating runs gave 0.40, 0.43 and 0.41 ms on `019633e`, and 0.27, 0.34 and 0.24 on `73ce627`.
One PostgreSQL takes 0.11 to 0.14 ms, which is the limit. The price is one CPU for the proxy's loop and for each agent while such a
client runs, so hosts with fewer than 8 CPUs never poll.
