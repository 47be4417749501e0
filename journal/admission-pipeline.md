# One admission pipeline

## Problem

An autocommit statement and a transaction's statement passed the same checks through two chains of callbacks. No field said what a request was waiting for.
The queue timeout inferred it from `running` and `awaitedPurpose`, which three packages assigned, and the last table of where the time goes could not
attribute three quarters of the waiting requests.

## Pipeline

`Admission` has one list of stages: table locks, row queue, fences or timestamp, advisory lock grace, catalog, bucket gate. A transaction and the shard's
autocommit statements are its two owners. One difference stays on purpose: an autocommit statement queues for its row only once it has left its batch,
because most never wait for one. The pipeline object is its own continuation, so a statement that does not wait allocates one object instead of one and three lambdas.

`SchemaLocks` and `TableDrains` remain two classes behind one stage. They end by different rules, and merging them would have changed behaviour.

## Counting waits

| Option | Verdict |
|---|---|
| Sample the reasons in the sweep of every 250 ms | Free, but the sweep runs between the loop's tasks, so it sees the batch queue at one phase only, and it counts no waits |
| A timer for each wait | Two clock readings and two atomic additions for each, three to five times a statement |
| **One reason at a time, whose end is the next one's start** | The first wait starts at the arrival time, and a batch shares its readings, so a batched read adds no clock reading. The sweep exports plain `long` sums |

The sweep also adds the waits in progress, so a stall shows while it lasts. The cost was counted from the code, and is too small to time on a shared host.

## The client's deadline

A request carries the end of its `statement_timeout` in cluster time. A remaining duration would not include the time in a socket, which is where requests
wait while an agent is stalled. The agent compares it after admission, when it forms a batch, and in the sweep. The proxy's cancellation still ends a running statement,
and is all there is without a clock. Commands that roll back to a savepoint carry no deadline.
