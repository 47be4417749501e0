# Short reads on a cut

Figures are from sysbench's `oltp_read_write` with 32 threads and 200,000 rows on 8 shards and five cores of a heavily loaded host, 3 to 5 s each.

## Problem

sysbench reached 98 transactions a second against 2,603 on one PostgreSQL, and 399 against 3,942 without its four range queries. Those took 17 of PostgreSQL's 20 ms
for each transaction. They scatter over a table that every transaction writes on several shards, so validation rejects them and they read a cut. Each shard then
exports a snapshot on one backend and imports it on another, outside any batch.

## Options

| Option | Per second | PostgreSQL ms per transaction |
|---|---|---|
| Exported snapshots, next to each row below | 75, 87; 100, 105; 120, 136 | 15 to 22 |
| Always hold commits until the read ends, so that it can join a batch | 153, 175 | 6.1, 6.5 |
| Hold if the last read took no longer than its cut | 149, 132 | 10.0, 12.7 |
| Hold if it took at most twice as long (chosen) | 163, 252 | 7.9, 7.0 |

Always holding would let a long report stop the commits on its tables. A fixed threshold would depend on the network and the load. Commits wait during a cut anyway, so the cut's
own duration is the measure. A shard gives up such a hold after twice the statement's earlier duration, and the statement then runs again on exported snapshots.

Narrowing `BETWEEN` to its buckets was not built: 100 keys still reach every shard, and would still meet about one commit per read (calculated).

The ratio to one PostgreSQL remains below 0.1. Each range query costs a read on every shard and two rounds of messages.
