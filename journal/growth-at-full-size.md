# Growth at full size

## Problem

On 4-core VMs at commit 01462cb1, one new shard received 50,000 rows a second from four idle sources. From 64 to 72 shards with 1 billion orders and 60,000 ops/s, each pair copied
1,500 to 8,000 rows a second while the targets were 50 to 80% idle. That plan had 194 buckets instead of 114, many of them between old shards.

## Where the time goes

4.4 million orders with three indexes, from two sources with 6 million each, without a CPU limit, on a busy 32-core host. It took 15 s.

| Work | CPU µs for a moved row |
|---|--:|
| The target's inserts | About 10.5 |
| The target's checksums | About 2 |
| The sources' scans for the copy, and for the checksums | About 1.3 and 1.3 |
| The sources' agents, with compilation | 2.6 |

The inserts' profile is flat, and led by B-tree comparisons with 17%. Four such cores could take 320,000 rows a second, so slower ones cannot reach the target of 300,000 by any pacing.

## Changes

| Cause | Change |
|---|---|
| An attempt used the smaller of its two budgets for the inserts. A busy source's quarter of a stream thus limited an idle target | Each budget limits the work on its own host. Two shards on one host still use the smaller |
| An empty host kept 40% of its CPUs for clients that it did not have | Its limit is 95%, and falls to the setting as its buckets arrive. Its minimum falls from one stream in the same way |
| Late statements were compared with their earlier mean in each sample of 200 ms. On a noisy machine they come in bursts, each of which halved the budget | The allowance from the earlier mean is saved up for 10 s. A quiet machine has none, and reacts as before |
| A new agent had no earlier mean | It takes the highest of its sources' |
| Speeds were the median of 15 s, so `shard add` relieved whichever machines were slow just then | It ignores speeds, and moves buckets only to the new shards. `rebalance` uses two minutes, and avoids the machines that are listed as slow |

With simulated Zipf loads, 64 to 72 shards without any relief left the busiest shard at 1.49 times the mean. Relieving it into the new shards alone gives under 1.2, with at most 140 buckets.
The two changes to the latency limit have only unit tests, and none of the changes was timed by itself.

## Result

`benchmarks/grow-hosts --shards 2 --orders 4000000 --rate 2000 --busy-percent 70` moved 1.4 million rows, on a host whose other work gave it a load average of 70 to 94. The order was new, old, new; three earlier runs failed to start their traffic.

| | 01462cb1 | 9563376e |
|---|--:|--:|
| Seconds | 185 | 36, 33 |
| p99 of the median second before and during, ms | 23 and 31 | 30 and 30, 24 and 36 |
| p99 of the worst second, ms | 475 | 746, 684 |

No run had an error. The sources stayed at their minimum, and the comparison took almost half of the time. There is no run on a quiet host, and `slow-200+shard-add` was not repeated.

## Not built

| Option | Why not |
|---|---|
| Build the target's secondary indexes after the copy | It is the only remedy once they exceed memory, where a target takes 12,000 to 15,000 rows a second. All sources would have to finish before any cutover, and catch-ups and DDL would wait for the build |
| Sort each chunk by the shard key | It helps one of three indexes, and only while a chunk has several rows for each leaf |
| All pairs of a target at once, so that it copies before it has clients | Each pair needs up to three of the 20 reserved connections for its checksums |
