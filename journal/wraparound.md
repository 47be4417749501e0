# Transaction ID wraparound and vacuum

A shard that commits 2,000 times a second uses 2^31 transaction IDs in 12 days. No test had aged a shard.
`WraparoundTest` does, with VACUUM FREEZE and `pg_resetwal`: transaction IDs at 2.2 billion, OIDs at 3 billion, and multixact IDs 20 below their wraparound.

## 32-bit comparisons

A frozen row keeps its `xmin`, and `age` is a signed 32-bit difference. A row that is 2^31 to 2^32 IDs old therefore seems to be from the future.

| Comparison | Effect | Change |
|---|---|---|
| The passes of CREATE UNIQUE INDEX CONCURRENTLY | Every pass, also the locked one, claimed all old rows. With 1 million rows, an UPDATE waited 21.9 s instead of 0.2 s | A visible row's ID precedes its snapshot's `xmax`, so that is now a second bound |
| The search for a concurrent insert of a global key under REPEATABLE READ | `40001` at every attempt, if a subtransaction had changed an old row with that key | The same bound |
| The sweep of index tombstones | One that stays unswept for 2^31 IDs stays for as many again | None. FOR UPDATE can return a version newer than the snapshot, which that bound would delete too early |
| The search for new defaults that cast 'today' | An old default counts as new, but only one that the same rule would have refused matches | None |
| Snapshots of moves, recent commits, request and session numbers | Differences, 64-bit IDs, or checked reuse | None |
| Multixact IDs, and OIDs above 2^31 in a global index, an enum and a move | The test passed without a change | None |

An old row whose ID falls into the range of a pass is still claimed again, which is harmless. The locked pass covers well under a millionth of all IDs.

## DDL beside an anti-wraparound vacuum

PostgreSQL cancels other autovacuums for a lock waiter after a second, and this kind never. With one on any shard, ADD COLUMN stalled writes for 5.4 s and failed without naming a cause.
Among 64 shards, one will often be running.

| Option | Verdict |
|---|---|
| Retry with a short `lock_timeout` | Each attempt stalls writes, and a vacuum of 170 GB outlasts all of them |
| Take SHARE UPDATE EXCLUSIVE first | The wait blocks no write. The later upgrade deadlocks with a client that holds a weaker lock and then runs LOCK TABLE |
| Always cancel the vacuum | Frequent DDL could postpone it until the shard stops |
| **Cancel it below half of the failsafe age, and otherwise wait without a lock** | Chosen |

That step runs on all shards before any of them holds writes, and costs one round trip. It knows only the tables that the statement names.
The agents' wait sampler therefore also cancels a vacuum that blocks any statement for 100 to 300 ms, under the same rule. That covers CONCURRENTLY, TOAST tables, and a vacuum that starts after the step.
A cancelled vacuum keeps the pages that it has frozen, and repeats its index passes.

SQL cannot see how full the multixact member space is, so a vacuum that PostgreSQL starts for that reason is cancelled too.

## Defaults

They follow PostgreSQL's documented proportions, and are not measured at full size. A host with a proxy keeps the earlier limits for buffers, WAL and vacuum speed:
it shares its memory and volume with other programs, DROP TABLE scans all buffers, and the [tail latency](tail-latency.md) was tuned with that vacuum speed.
