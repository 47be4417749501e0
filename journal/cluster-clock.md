# The cluster clock

## Problem

A consistent read across shards holds the commits of all of them, because commits have no common order ([isolation](isolation.md)). Reading at a
timestamp needs timestamps that follow real time, without a machine that every write waits for, and without making writes depend on a clock's presence.

## Options for the source

These figures come from a model of the network (round trips of 2 ms at least, 3.3 ms at the median and 40 ms at p99; a flush of 1 ms), not from runs.

| Source | Added to a write, p50 / p99 ms | Verdict |
|---|---|---|
| Intervals from a quorum, drift bound 0.1% | 0.2 / 0.9 | Chosen |
| One timestamp oracle | 2.4 / 40; 14 / 369 if it is slow | One machine delays all writes |
| Two of three oracles, one slow | 9.2 / 46 | Too slow |
| Hybrid logical clocks | 0 | A later commit can be visible without an earlier one, which P7 forbids |

## Decisions

**Sources only follow the highest time.** Safety needs each source to be monotonic and to keep its rate, not to agree with the others;
disagreement only widens the interval. Slewing toward the median would need each source to estimate its peers. Instead, every sample request carries a time that its sender has passed,
and a source slews or steps up to that. Such a value is a lower bound, so the sources cannot ratchet each other ahead. The same field restarts the clock after all sources
were down, and after a restore, since agents report their shards' durable timestamps. A step needs a silence longer than a sample's lifetime.

At first they stored nothing, on the guess that the nodes' reports suffice. A test on real processes refuted that: all nodes restarted with the wall clock an hour behind, one agent
stayed down, and a write got a timestamp 3,554 s below an acknowledged commit of that agent's shard. Each source now keeps a ceiling in a file.

The wall clock and that ceiling are read once, and only if no other source answers. Taking them at every start would make the others step, and so stop the clock, at each restart of an ID server:
at 50 ppm, the two times differ by 4 s a day.

**Nodes report timestamps, not extrapolated times.** Otherwise one machine with a fast counter would make the sources step again and again.

**One wait, in the proxy.** The first plan had proxies wait if they have a clock, and agents otherwise. Instead the agent sends the timestamp and the longest wait by its own clock,
and the proxy shortens that with its own. A proxy without a clock needs no other code, and if the timestamp has already passed, the reply has neither value and the proxy reads no counter.

**"Without a clock, skip the waits" is wrong.** An agent without a clock can hold a part of a commit whose timestamp a healthy agent chose. A client that sees that part
could then read the healthy shard below the timestamp. So an agent without a clock estimates `earliest` as the timestamp less the maximum width, and advances that by its counter.
Logical timestamps grow by 1 ns for each commit, fall behind that estimate after 10 ms, and cause no further wait. This needs every timestamp to be at most 10 ms ahead,
so a restarted shard waits out the lead of its durable ceiling.

**Each source is sampled twice in a row.** On one host with a load average of 35, 120 readings each:

| Samples in a row | Width p50, µs | p90 | Requests a second at 556 nodes and 3 sources |
|--:|--:|--:|--:|
| 1 | 648 | 819 | 17,000 |
| **2** | **326** | **475** | **33,000** |
| 4 | 231 | 349 | 67,000 |

The first sample pays for waking both threads. Sampling uses the ID servers' RPC port rather than UDP, so that it needs no new port and no second kind of authentication.

**A proxy checks its clock against every reply.** Pages of several agents use the proxy's interval as their start. A frozen counter would make an agent skip a pending write, so
replies carry the agent's `earliest`, and a page whose start is contradicted is read from the shards. A freeze that is shorter than the reply's trip plus the interval goes unnoticed.

**The width limit was too low.** It was 10 ms, as in the text above. [At full size](full-size-with-timestamps.md), overloaded VMs crossed it every few seconds, and the cuts that followed stalled all shards. It is now 50 ms.

## The model

`TimestampSimulationTest` runs the real estimator, sources and wait rules under writes, current reads and reads at a timestamp, some of them delayed by 3 s. Faults are
pauses, lost samples, restarts of one or all sources with wall clocks that are wrong by an hour, and frozen counters. Eight negative controls each produce a violation.

**A wrong guess that it found.** The estimate of an agent without a clock was first extrapolated without a limit, since it is a true lower bound while the sources run. But sources
that all restart continue from the highest *timestamp*, which is lower by the length of the outage. In the first 100 ms after their return, an agent that had no sample yet skipped the
wait for a partner's timestamp. That gave a stale read in 14 of 3,000 schedules with one source, and 2 of 3,000 with three. I had thought of this case and dismissed it as needing several faults. With the extrapolation
limited to 11 ms, and a source silent for 600 ms after a step, the same 6,000 schedules have none.

The first version of the model also passed without horizons, because its reads were too short to span an outage.

## Left for reads at a timestamp

- A decided timestamp from an agent with a wide interval raises its partners' clocks at once, and so their waits, by up to 10 ms. Delaying COMMIT PREPARED instead would prolong row locks.
- A page waits for the newest commit of all its shards, not of its listing.
- With three sources, a frozen source is not tolerated until its next sample, 100 ms later.
