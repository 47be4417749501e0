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

Narrowing `BETWEEN` to its buckets was not built at first: 100 keys still reach every shard, and would still meet about one commit per read (calculated).

The ratio to one PostgreSQL remained below 0.1. Each range query costs a read on every shard and two rounds of messages.

## The regression since the first release

`635fd07` validates no read, and was faster. Two changes make cuts rarer:

1. A short range of an integer key names only its buckets, so it waits for fewer fences and meets fewer commits. Alone it gained nothing: 245 and 231 transactions a second against 240 and 312.
2. A commit carries the buckets of the transaction's other parts, and a read those of its other calls. The read is rejected only if both overlap too. Only a statement's first step does this, since
   a joined page skips shards on the strength of an earlier one. A shard keeps the last 32 such commits of each kind, and assumes the worst of older ones.

Transactions a second in alternating runs of 3 or 4 s on 10 cores, after one round of warm-up. Builds and tests shared the cores, far more so in the first series.

| Series | `635fd07` | `e7f40757` | `a7f66c2c`, with both changes | One PostgreSQL |
|---|---|---|---|---|
| First | 171, 322, 362 | 214, 266, 332 | 199, 222, 397 | 620; 2,405; 3,240 |
| Second | 454, 438, 512 | 306, 392, 456 | 475, 603, 584 | 2,789; 3,760; 3,824 |

The second series gives ratios of 0.12 to 0.16, 0.10 to 0.12 and 0.15 to 0.17. Without the range queries, the first release reached 1,378 and `e7f40757` 1,488, in one run each.

Left open: an agent takes one proxy loop for one client, and [polls](one-client-latency.md) for it. That was 41% of its loops' samples here.
