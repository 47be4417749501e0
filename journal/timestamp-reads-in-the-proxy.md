# Reads at a timestamp in the proxy

## Problem

An agent can serve a read at a timestamp T without holding a commit. The proxy must choose T, choose the statements that use it, and fall back. The setting `timestamp_reads` is off by default,
because its throughput and its effect beside a slow machine are not measured yet. With it off, a call costs one more null check.

## Which statements

The planner does not yet declare whether a statement only reads, so `TimestampRead` decides at the first call that selects rows.

| Option | Result |
|---|---|
| T for every call | Rejected. One shard's current state needs no validation, and can join a batch even on busy rows |
| T only in place of a cut | Rejected. A query of a busy table would still run twice |
| **T if the first call is a scatter, and in place of a cut otherwise** | Chosen. Pages keep the cache on their first attempts |
| Validate a later write against reads at T | Not built. A call that cannot read at T rejects the attempt before it is sent, and the next attempt validates. Operators that read before they write say so, through `makeWritesUndoable` or `expectWrite` |

A refusal is a `RetryReason` of the [statement executor](statement-executor.md). Hints for cuts do not precede T, because one refusal would otherwise cause 32 cuts.

## Which timestamp

The proxy's `latest` is above every acknowledged commit, unless its counter has frozen. Asking an agent first would cost a round trip. So each reply carries the agent's `latest` at the call's arrival,
and a round stands once one of them is at most T. Otherwise the statement repeats at the lowest of them, which then needs no proof.

T must therefore be ahead by the fastest call's transit. `TimestampMargin` rises at once to 1.5 times the margin that a read needed, and falls by 1/32 with each round, between 0.5 and 5 ms.
These values are not tuned. They lean to the high side, because a margin that is too small repeats a whole scan.

## Tests

- Half of the seeds of the [cluster simulation](cluster-simulation.md) have the setting. In 300 seeds, agents served 38,287 calls from the current state and 9,753 from constructed snapshots, and refused 2,263,
  nearly all for lack of a clock or below the horizon. There was no violation. Without the confirmation, a frozen counter gave a stale read in the 29th seed.
- `TimestampReadTest` runs aggregates, joins and pages beside transfers on real shards, until 30 in a row take no cut.
- `UP_ARGUMENTS="--shards 4 --set timestamp_reads=true" FAULTS=kill,pause,clock,move bin/verify --duration 150` checked 201,788 operations under 32 faults, with no violation. The host was overloaded, and the share of reads
  at a timestamp was not recorded.

## What remains

- A shard that always refuses, such as an attached server with steady writes, makes each statement run three times on the others before it takes a cut.
- A result that needs a portal is computed once in vain. Cursors and REPEATABLE READ need an agent that imports a snapshot into a transaction.
- A lookup by a global unique key never reads at a timestamp, because its first call is no planned statement. That rule keeps the entries of global indexes out too.
- Step kinds that the planner declares would replace `expectWrite`, and the rejected first attempt of a statement that writes after a scatter.
