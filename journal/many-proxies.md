# An agent that hundreds of proxies use

Figures are from the standard mix on 6 CPUs of a host whose other work kept the load average between 30 and 185. One proxy with 200 or 256 event loops gives an agent as many TCP connections
as the full size does. **Identical runs differed by up to a factor of 2, so only counts and paired figures are reliable.** Loopback TCP costs about 6 µs a packet, and the full size's tunnel 40 to 130. No answer was wrong.

## Problem

At full size, one loop served 7,000 to 14,000 statements a second. With 1 billion orders, the three to five machines that lost 60% of their CPU time fell to 2,000, with as many queued, and limited the cluster to 115,000 ops/s.

## Is the loop the limit?

A warm loop served 23,700 and 29,800 statements a second from 256 connections, and the proxy was the limit. For its first 35 s it served 14,000, while the compiler ran.
Of the agent's samples at 12,000 a second, sending took 16%, receiving 5%, `epoll` 7% and the commit log 7%. The Java code is flat.

Two agents of one cluster had different variants at the same time. CPU µs for each statement, at 5,000 to 12,000 a second:

| Option | Loop, without | With | Verdict |
|---|---|---|---|
| A thread for the sockets' reads and writes | 61, 47, 43, 37 | 54, 39, 35, 28, and 27, 23, 21, 18 in that thread | `agent_socket_threads`, off by default. The handoff costs more than the system calls, and a 4-core host has no idle core |
| Sleep for 100 or 250 µs before waiting for events | 42, 41, 44, 41 | 48, 37, 40, 43 | No gain |
| Batches of 11 instead of 5 to 7 | 50, 39 | 48, 40 | No gain in the loop |

Decoding on the socket thread was not built: it is 5% of the samples. Nor was io_uring, which had lost 11% on lookups before. The time is in TCP and in waking the peer, not in entering the kernel.

## Pacing

The [pacer](batch-limit.md) allows no interval while at most 64 statements are in progress on the host. A host with one shard has about 20, since the other sessions are in the network or on other hosts. So it was never paced, and a batch had 2.7 statements.

An interval of 1.25 ms made that 19, and took PostgreSQL from 57 to 40 µs and the commit log from 6.5 to 4.1, in consecutive runs. In a colder pair, batches went from 1.4 to 10 and PostgreSQL's time did not fall.

The number of connections that send is the evidence that this is no small pool. From 32 on, the interval may rise to 1 ms between the target utilization and 20 points above it. Reads keep their own batches at that interval, so they wait for no flush.

## A backlog

One shard and its agent had 2 CPUs, of which a real-time process took 70%, for 8 to 20 ms at a time and sometimes for 70. There were 2,000 clients. Each figure is one window of 6 s.

| Change | Before | After |
|---|---|---|
| A statement may time out in one batched execution of 64 before all its executions run alone: statements alone, a second | 144, 175 | 34, 74 |
| Proxies send autocommit statements in groups: packets for each statement, ACKs included | 2.1, 1.9, 2.2, 1.9, 1.8 | 1.4, 1.3, 1.5, 1.4, 1.3 |
| Replies wait for later ones too: the same | 1.5, 1.4, 1.3 | 0.98, 0.97, 1.00 |

**The rate shows no certain gain here**, where packets are cheap. The first series had 1,900 and 3,200 statements a second without groups, and 4,200 and 5,000 with them. The second had 1,700, 3,500 and 5,000 without,
2,800, 3,700 and 4,400 with groups, and 4,300, 4,200 and 4,000 with both. At 130 µs a packet, halving them saves about a sixth of a slow machine's time (calculated).

The full-size machines ran 12 batches of 2 to 4 statements at a time, because stolen time counted as [disk time](disk-bound-batches.md). That cause is fixed, and a batch now also takes its share of a long queue, up to 64.
The reproduction had full batches either way, so this rule's gain is not measured.

| Choice | Alternative | Why |
|---|---|---|
| The proxy measures the delay, as the fastest of four replies | The agent reports its queue | Requests also queue in the tunnel and in sockets |
| The agent says whether it is busy and has many senders | The latency alone | Slow queries or a slow disk would delay statements for nothing |
| Statements are held as objects | Held as bytes | After a lost connection they are known to be unsent, and are retried |
| Any other request sends the held ones first | Separate queues | A cancellation must follow its statement, and its packet leaves anyway |

## What stands in the way

A tenth of the main job's requests are pages and steps of transactions, which are never held. A group's request and reply also each get a pure ACK, since neither is answered within 40 ms.
So 0.3 packets for each operation would need groups of about 15, and a connection has only 7 to 10 statements in progress.
