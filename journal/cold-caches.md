# Costs that only appear with cold caches

## Problem

A backend runs for a millisecond and then waits for 15, while 63 other servers use the CPU's caches. Loops of one statement
therefore understate every fixed cost. Whole runs cannot show a gain of 5% either: on a shared host the same code used between
163 and 247 µs per operation in consecutive trials.

## Method

A change is applied to half of the shards, or to one of two agents and proxies, and both halves are measured at the same time.
For shards the halves are then swapped. Without a change, that ratio was 0.995.

## Shards

The main job at 45,000 operations a second, 3 s for each half.

| Change | Backends' CPU time | Verdict |
|---|--:|---|
| A constant instead of the [commit mark](stale-disk-detection.md) | 0.918 | The limit of any cheaper mark |
| Its 33 `nextval` calls as an inlined SQL function | 0.951 | Reverted, see below |
| PL/pgSQL with one call | 0.971 | Detects no lost commit |
| PL/pgSQL without the test for read-only transactions | 0.989 | Not worth the risk |
| `track_activities = off` | 0.989 | Operators need it |
| `update_process_title = off` | 1.005 | No gain |

The inlined mark is commit 8d7413e. It needs a grant on the sequence, which looked harmless, since extra marks hide no loss. But the
grant also lists the sequence in every client's `information_schema.sequences`, which schema tools read.

The rest of the profile is flat: index scans 19%, WAL flushes 13%, executor start-up 8%, autovacuum 5%.

## Agents

After some minutes of writes, cached pages took 45% of an agent's event loop. About 30% of a busy merchant's writes overlap another
on the same shard. Each of those invalidated the shard's rows, and the next page merged them into up to 1,024 known rows.

- Writes in different buckets touch different rows, so `RecentWrites` lets both be applied.
- The first version counted a write to any table without listings as a conflict. The transfers' updates then invalidated a quarter of
  all writes, and shard queries rose from 2,100 to 4,700 a second. Conflicts are now kept by table.
- A listing keeps its size instead of summing it, which took 4% of the loop.
- Decoded statements and settings are interned, so that map lookups compare no text.
- Four periodic tasks for each shard woke threads 1,300 times a second, for 12% of the process's samples. They now share wake-ups.

These were not timed apart.

## Compilation

A cold agent compiles for 11 CPU seconds in its first 10. A schema change or a move takes untried branches, which discards optimized
code. CPU time against the defaults in the same run, at 28,000 operations a second, one run each:

| Options | Agent's loop | Proxy's loops | Compilers at the start | Compilers after CREATE TABLE |
|---|--:|--:|--:|--:|
| `-XX:MaxInlineLevel=4 -XX:InlineSmallCode=600 -XX:FreqInlineSize=100` | 1.07 | 1.06 | 0.50 | 0.35 |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 1.03 | 1.07 | 1.10 | 0.42 |
| `-XX:TieredStopAtLevel=1` | 1.31 | 1.38 | 0.12 | 0.03 |
