# Draining a shard whose transactions wait for each other

## Problem

Switchovers often timed out when cross-shard transactions contended for rows. The suspect was `DrainProgress.isAdvancing`, which admits refused transactions later than commit c59aa665 did.

The load was pgbench with 64 clients on three replicated shards, each transaction updating two of 12 rows or four of 32 in key order. Each row of the table is a series of consecutive switchovers on a busy host.

| Code | Drains that timed out |
|---|--:|
| c59aa665 | 4 of 12 |
| 01462cb1 | 5 of 12 |
| Cross-shard transactions are admitted while an open one waits for a lock on another shard | 2 of 12 |
| Instead, until all that were open at that time have ended | 4 of 24 |
| Also, each retry of a lock holder reaches the primary | 0 of 24 |

So it was no regression. The last change was not run without the one before it.

## Refused holders

A drain refuses later transactions, and one of them can hold a row on another shard for which an admitted one waits. A timer admitted them three times in 4 s.
With 25 transactions queued for a row, each can be blocked in turn. A stalled drain now asks the deadlock detectors whether one of its transactions waits elsewhere.

| Option | Verdict |
|---|---|
| A faster timer | Not built: transactions that are merely slow would overlap forever |
| Admit only the blockers in the wait graph | Not built: the graph is up to 300 ms old, for each transaction of a queue |
| Hold new transactions on all shards | Not built: a slow primary's drain would stall the healthy shards |

## Retries that never arrived

The remaining failures had a lock holder that was idle on two shards, and of which the draining shard saw no request for 3 s. The guesses were a deadlock, the previous switchover's standby, and the client.

A proxy alternates between a shard's agents after each refusal, with one position for all its sessions. These retry every 60 ms, in a fixed order, so that one session could meet the standby's agent every time.
That also delayed a `COMMIT PREPARED` by 3.3 s. A request of a transaction that may hold locks now goes on to the serving agent when another refuses it.
Random delays would also end the repetition, but lose 60 ms on average at each step of a chain. Autocommit statements can still wait for the drain's end in this way.
