# A slow caching agent

## Problem

A write was acknowledged once the agent that caches its listing had the change, or that agent's lease of 500 ms had expired. Reads of the same
shard key waited for the write. With one of eight machines stopped for 200 ms of every 400, writes and point reads on the healthy shards were
5 to 9 times slower at p99. Without merchant pages the ratio was 1.0. The global index had the same wait.

A page may wait for the slow machine, because it needs that shard's rows. But few pages did, and that had to stay so.

## Options

The counts are calculated for the main job: 64 agents, 27,000 pages and 113,000 order writes a second, and 516,000 calls in all.

| Design | A write waits for a stopped agent | Added calls a second | Pages that wait for a slow machine |
|---|---|--:|---|
| Leases of 500 ms | Up to 550 ms | | Those of its listings |
| Leases of 20 ms (`12dd58b7`) | Up to 22 ms | 640,000; grows with the square of the agents | All |
| Writes never wait, and a page waits until it has heard from every shard | Never | 1,700,000 with a round for each page; 800,000 with one round at a time, of 5 ms | All |
| A handover to another agent, with hysteresis | Until the lease expires, at each change of the slow machine | None | Few, but each handover reads its listings again, also from the slow shard |
| **A publisher revokes the lease through witnesses** | About 11 ms | At most 29,000; grows with the pages | Those of its listings |

The third design was not built, because it cannot be exact without reading at a timestamp. Its barrier proves that the page has every earlier commit.
The page can still show a commit on one shard without an earlier one on a shard that answered first. Holding back the later commits needs
closed timestamps for the changes, and queries at a timestamp for the invalidations.

The other two ran on an otherwise idle 32-core host: `benchmarks/slow-machine slow-200`, 8 shards on 16 CPUs, two clusters at a time, at half of each run's
own ceiling. Each cell has three runs, in ms. The host was noisy during the first.

| | Leases of 500 ms (`42731f5e`) | Leases of 20 ms | Witnesses (`b6b70f64`) |
|---|---|---|---|
| Writes on healthy shards, p99 without the fault | 20, 29, 35 | 35, 34, 47 | 37, 30, 39 |
| With it | 195, 205, 207 | 26, 76, 57 | 37, 28, 26 |
| Point reads, p99 without the fault | 14, 21, 45 | 18, 24, 36 | 24, 22, 18 |
| With it | 83, 128, 141 | 17, 34, 42 | 22, 18, 15 |
| Pages with the fault, p50 | 1.9, 2.3, 3.1 | 21, 31, 35 | 3.3, 2.8, 2.4 |
| p90 | 12, 15, 18 | 165, 191, 182 | 25, 13, 12 |
| p99 | 204, 206, 203 | 212, 248, 259 | 226, 209, 223 |
| Change batches a second, without the fault | 2,179; 4,197; 4,477 | 10,005; 10,530; 10,497 | 2,761; 3,899; 4,635 |
| Calls to witnesses a second | | | 1,333; 1,632; 1,781 |
| Ceiling, ops/s | 17,750; 34,414; 37,316 | 11,169; 31,823; 34,149 | 23,118; 32,049; 38,632 |

Short leases free the writes, but half of all pages then wait for the slow machine, and they already double the batches at 8 agents.

## Protocol

A subscriber chooses three other agents as its witnesses, and names them to every publisher. That begins a *term*.

1. A write waits for the subscriber's acknowledgement as before.
2. If the last batch stays unacknowledged for 4 ms, the publisher sends each witness a revocation of the leases up to that batch.
3. A witness records it, and accepts it once the confirmations that it gave before have expired. With two acceptances, writes stop waiting.
4. The subscriber reads a page first, and replies once two witnesses' confirmations cover that moment. A confirmation lasts 10 ms, reports the
   revocations since the previous one, and is renewed only by pages.
5. If a revocation has arrived since the page began, the page is read again once that publisher's next batch is there. No row is lost.

Validating afterwards keeps every earlier argument about [isolation](page-cache-isolation.md): without a revocation, the leases were valid throughout.
Asking the witnesses first would not do, since a commit can then skip the subscriber between their reply and the read.

| Hazard | Rule | First failing seed without it |
|---|---|--:|
| A page lacks a write that did not wait | Pages apply the witnesses' revocations | 6 |
| The revocation is reported after the next batch has arrived, while a page is in progress | That batch says that writes have stopped waiting | 16 |
| Former witnesses accept a revocation | A new term suspends all leases until each publisher knows it | 42 |
| The subscriber still relies on a confirmation | A witness accepts only after its expiry | 2 |
| The subscriber asks other witnesses than the publisher did | Both need a majority | 7 |
| A witness restarts | It refuses an unknown term, and a term is confirmed over one connection only | |
| A source's delayed rows arrive after the target's | An export waits for the acknowledgement or the expiry, even after a revocation | Example test |

`LeaseRevocationTest` keeps the first five as negative controls. A restart and a failover still wait out the lease of 500 ms, because the
new agent knows no subscriber.

## Load

Revocation must not become the normal case, because a page needs all leases at one time.

| Case | Rule |
|---|---|
| All agents are slow, as at the ceiling | A publisher's timeout is twice the p90 of all its acknowledgements, from 4 to 100 ms. Confirmations grow with it |
| The publisher itself has stalled | A timer that fires late is postponed once, so that the acknowledgements in the sockets are read first |
| One subscriber always acknowledges late | From a page's third failed attempt on, it asks for a timeout of 8 ms, and doubles that until pages finish. It halves every second |

The last rule trades writes for pages, so an agent that never runs for two round trips in a row delays writes as before.
With the busiest listing's agent stopped for 15 ms of every 20, the writes' p99 rose from 16 to 44 ms. At 45 ms of every 50, when that machine
is also overloaded, it rose from 20 to 506 ms, and most pages failed (one run each on a busy host, without a run of the old code).

A [handover](#handover) is the answer to that case. A late acknowledgement does not tell a slow machine from the agent of the busiest listing, so it needs the controller's comparison of machines.

## Deep pages

With revocation alone, `slow-200+deep-cursors` still delayed writes, through 15 to 28 cuts a second. A page beyond the cached rows was a scatter of
the proxy. A busy merchant has a commit during each scatter, so the order check failed, and a cut makes all commits wait for the slowest shard.

| Option | Verdict |
|---|---|
| Read twice, and compare the rows | Not exact: a value can change and change back |
| Read at a timestamp | Needs the cluster clock. The caching agent is the fallback without one |
| The caching agent queries the shards, if the page's own listing is current | No gain: 84 of 100 pages a second still went to the proxy. A client with other result formats has no listing |
| **The same, through any listing of the merchant** | No cut. The agent compares the sort keys of the concurrent writes with the page's range |

Such queries once overloaded [the busiest listing's agent](shared-page-cache.md#the-busiest-listing-again), so it sends at most 2,500 a second.
At 64 shards that is only 39 pages a second for each agent.

A stall also evicted a busy listing, because more than 128 changes arrived without a page between them. A batch now counts once, and a shared listing keeps up to
4 MB of changes. That was found by reading and shown in the simulation, but not timed alone.

## Results

Commit `f27208c2`, in the same set-up, but the stopped agent is the one with the most pages (`--slow-agent busiest-cache`). Each cell has three runs of the p99
in ms, with the fault over without. The ceilings were 14,400 to 38,300 ops/s, because the host was noisy during the first run and part of the third. No request failed, and no answer was wrong.

| Scenario | Writes | Point reads | Pages with the fault | Cuts a second |
|---|---|---|---|---|
| `slow-200+deep-cursors` | 19/21, 26/27, 29/27 | 12/13, 20/18, 21/15 | 204, 227, 245 | 0 |
| `slow-200`, `--merchants 5` | 18/19, 34/30, 26/36 | 10/13, 26/22, 13/29 | 216, 239, 1,212 | 0, 0, 12 |
| `rotating-200`, `--merchants 5` | 15/13, 27/32, 16/17 | 9/11, 22/27, 10/9 | 305, 336, 326 | 0 |
| `slow-200+shard-add` | 24/12, 45/23, 75/26 | 15/6, 33/12, 44/16 | 213, 237, 246 | 0 |

- `shard-add` misses the ratio of 1.5, although its p99 stays far below one stop. A growth without the fault was not run, so its own share is unknown.
- The pages of a stopped agent also wait for every other agent that has revoked its leases. With two slow machines that is the second one's stop too.
- The third run with 5 merchants took 140 cuts a second before its fault began, with a page p99 of 1.3 s, and recovered during the fault. The cause is unknown.
- 16 shards have not been measured.

| `bin/verify` with the shared cache | Operations | Faults | Violations |
|---|--:|--:|--:|
| 5 agents, all fault kinds, before the deep pages | 663,784 | 49 | 0 |
| 4 agents with standbys, all fault kinds | 322,078 | 29 | 0 |
| 4 agents, which are killed, paused and cut off during moves (`f27208c2`) | 779,476 | 50 | 0 |

Changes of different shards now overtake each other after a few milliseconds, where that needed an expired lease before. This made an older fault
frequent: a late row replaced another shard's row with the same sort key.

## Handover

Proxies and agents compute a listing's agent from the routing table and the controller's list of slow machines, whose probation of 30 to 120 s is the hysteresis.
A slow agent's listings spread over the others. It ends its subscriptions 500 ms after its last page, so that no write waits for it, and the next agent is the only watcher
and gets whole rows. Any agent may cache any listing, so a disagreement costs only queries.

At first (`8e692fe7`) every listed machine handed over. One run each, three clusters at a time on 10 or 11 CPUs each, p99 in ms with the fault over without:

| Scenario | Writes | Point reads | Pages |
|---|---|---|---|
| `slow-200`, busiest cache | 54/51 | 38/46 | 244/63 |
| The same with 5 merchants | 191/29 | 155/20 | 1,368/24 |
| `rotating-200` | 63/33 | 47/24 | 255/23 |
| `slow-200+shard-add` | 95/28 | 70/25 | 233/20 |
| `shard-add` without a fault | 66/58 | 46/44 | 58/56 |
| `deep-cursors` at 800 a second, without a fault | 73/33 | 65/23 | 61/28 |
| `tenth-speed`, busiest cache | 496/35 | 317/26 | 5,210/25 |

The guess was that a handover would also bring the pages under `slow-200` below one stop. It did not: the verdict comes after a third of the window, refills need the slow
shard, and clients' cursors lie beyond a new listing. The worst seconds of these runs were those after the verdict. Revocation alone had ratios near 1, so an agent now
hands over only if it loses three quarters of its time, or its network is slow. At `tenth-speed`, pages also needed [a short queue](slow-shard-share.md#a-standing-queue) on the slow shard.

The deep cursors took no cut. They were 5,300 more shard queries a second beside 7,200 operations, so their ratio is probably that load.

### Three races

The handover's simulation evicts and creates listings far more often than the earlier ones. It found three wrong answers that need no handover,
each in about one of 3,000 to 8,000 seeds. `ListingHandoverTest` has a seed that fails without each rule. With all three, 42,000 runs had no violation.

| Race | Rule |
|---|---|
| A delayed batch has a row from a watch that has since ended. A later write goes to no watcher, the listing is read again, and the old row then replaces the new one | The batch that answers a poll only invalidates the partitions whose watches that poll has ended |
| A cross-shard write is pending before a new listing's watch, and ends before the next batch can be sent, so the page never learns of it | That batch lists it anyway |
| A listing is evicted while a page reads it from the shards. Its watch ends, and the page misses a cross-shard write between two queries | The end of a watch rejects the partition's pages in progress |

## What remains

**A write waits one round trip for its listing's agent.** On 8 VMs with round trips of 3 to 8 ms, that was the agents' largest wait, at 10 ms for each write. Neither design is built.

| Design | Gain | Cost |
|---|---|---|
| Send the row as a pending write between a batch's statements and its COMMIT, and the outcome afterwards without waiting | The round trip overlaps the flush, so a write saves the shorter of the two | Twice the messages. A page waits for the outcomes of its listing's pending writes, which a busy listing always has |
| Pages read at a timestamp. Changes carry theirs, and each batch a closed timestamp | Writes never wait, and leases, witnesses and the reply fence go away | A fresh page needs a closed timestamp from every shard, so it waits for the slowest, and pairs of agents exchange them every few milliseconds |

**Renewals** of the 500 ms leases and heartbeats still connect every pair of agents: 4 messages for 1,000 operations at 64 shards, and 224 at 256. A page needs every shard's lease, so
renewing only on demand saves nothing once each agent has four pages a second, and caching on fewer agents only divides the square. The lease could last many seconds if a new primary
revoked its predecessor's leases through the witnesses, but it would have to find every subscriber's term, and the controller's fence would have to cover that lease.

**The busiest listing** still has one agent. A merchant with 44% of the main job would send it 12,000 pages and 50,000 changes a second. Replicas of the listing would spread the pages, but multiply
the changes and lose their rows, since several watchers must all query. A split by ranges of shards keeps one watcher for each shard and divides the changes, but every part gets every page,
and all proxies must agree on the split. Neither is built. With 5 merchants on 8 shards the ceiling was 21,400 ops/s, against 14,200 and 17,500 for the two standard clusters beside it.
