# Rejecting requests under overload

## Problem

The agent rejected requests only at 8,192 pending ones per shard, or after 5 s in a queue. Clients have
one request in flight for each connection, so with fewer connections than that, overload became
latency and never an error.

## Choice

A lower fixed limit would also reject during a burst, a slow `fsync` or a failover, when requests should
wait. `OverloadDetector` therefore rejects only when a backlog has lasted for a second while batches
kept completing, at least 256 statements are queued, and the oldest has waited 500 ms.

## Measurement

One shard, one proxy, 4,000 pgjdbc connections, and an open loop of
`SELECT md5(repeat(k::text, 700000)) FROM t WHERE k = 1` for 10 s, timed from the intended send times.
One run each, both versions at the same time on a busy host. Capacity was about 1,600 statements a second.

| Offered per second | Version | Goodput | Success p50, p99 (ms) | 53300 p50, p99 (ms) | Peak agent memory |
|--:|---|--:|--:|--:|--:|
| 3,000 | Before | 1,675 | 4,107; 7,912 | None | 293 MiB |
| 3,000 | After | 1,613 | 695; 1,172 | 5; 112 | 311 MiB |
| 5,000 | Before | 1,432 | 13,145; 24,708 | None | 354 MiB |
| 5,000 | After | 1,462 | 1,650; 2,936 | 213; 1,092 | 290 MiB |

A first attempt with `pg_sleep(0.002)` overloaded nothing at 6,000 a second.

## Limits

The queue overshoots, because it grows for 500 ms before its oldest statement shows the delay. Statements
that run alone or in a transaction still wait for the 5 s timeout. A proxy or agent that is itself out of
CPU has its backlog in socket buffers, where this rule does not see it.
