# Several event loops in an agent

## Problem

An [agent had one loop](agent-tier.md), which an unbatched statement occupies for 30 to 50 µs. With 64 connections, two agents served 35,700 key
lookups a second without pacing, and four served 79,900 (one run each; only the first shared its machine with another cluster). More
processes work, but each compiles the same code for tens of CPU seconds and has its own heap.

## Options

| Option | Verdict |
|---|---|
| One loop reads all connections and passes requests to the shards' loops | Two more wake-ups for each request, and that loop is the next limit |
| Several logical agents in one process | No protocol change, but a node would no longer be a process that can be restarted alone |
| **Each shard belongs to one loop, and clients connect to that loop** | Chosen. A first byte on the connection selects the loop, so the agent keeps one port |

Loops share no request state. Each has its own page cache and change publisher, so proxies and cache subscribers treat it as an agent. A page
therefore costs one message for each loop, until `shared_page_cache_min_agents`.

The loop follows from the shard's ID and `agent_event_loops`. A proxy with another value must not cause an outage during a rolling change, so the agent
passes its requests to the right loop. It declines that proxy's pages instead: a loop would cache rows whose writes it never observes.

A drain used to test all shards and close them in one task. It now tests, closes, tests again, and reopens if a transaction began in between.

## How many

64 shards on 16 cores, consecutive trials of 3 or 4 s in one cluster, with the [batch limit](batch-limit.md):

| Loops | 1,024 connections, ops/s | Agent CPU, µs | Lookups with 64 connections |
|--:|---|---|---|
| 3 | 80,000; 70,000 | 29; 32 | 56,300 (76,400 and 85,900 on other machines) |
| 4 | 66,600; 66,900 | 44; 42 | 92,000 to 94,000 |

More loops serve small pools better, and fewer share more statements per message. `up` chooses one for five cores, since the score matters most. The first
release's two agents gave 52,500 and 53,100 lookups a second on the machines of those two other figures.
