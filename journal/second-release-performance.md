# The second release's performance

These are the figures of the release at 593509b0. [Performance](../docs/performance.md) has the current ones.

At 64 shards on 16 cores, Kiloshard's [score](../docs/benchmark.md#score) on the [main job](../docs/benchmark.md) is about that of one unsharded PostgreSQL on the same cores, and eight times
ShardingSphere-Proxy's throughput. **With interactive transactions, few connections or global indexes it reaches about half of that PostgreSQL's rate or less, and with transactions and global indexes beside a report, a small fraction of its score.**

[Scale](../docs/scale.md) has the figures for many machines, and [capacity](../docs/capacity.md) sizes a deployment.

## Method

16 cores of 32-core AMD EPYC virtual machines, shared with the load generator; PostgreSQL 15 and JDK 25. The data fits in memory, commits are durable, and Kiloshard has
its default settings. [The journal](baseline.md) names the commits. No run had a wrong answer.

```sh
taskset -c 0-15 benchmarks/compare old=../first-release postgresql kiloshard --variant checkout --duration 20 --experiments \
  standard/score,small-pool/mix:4,standard/transfer@64:3,standard/get_order@1:2,score:10,hot-stock/mix@50:3,hot-stock/mix@2000:4,standard/deep_page
taskset -c 0-15 benchmarks/compare kiloshard postgresql --variant marketplace --orders 4000000 \
  --warm-up 18 --duration 10 --experiments long-tail/score,score
```

- Kiloshard, its first release and PostgreSQL alternated three times on new data, with 10 million orders. Unless stated, Kiloshard has 1,024 connections, PostgreSQL 64 and the peers 32.
- The standard score had 30 s of warm-up and 20 s measured, instead of 60. The other trials took 2 to 10 s.
- The peers, ShardingSphere-Proxy 5.5.3 and Citus 13.6, ran separately, in closed loops of 5 to 20 s on 4 million orders.
- **Figures with † have 4 million orders, and come from a host that also ran tests and lost up to a tenth of its CPU time.**
- Rows with ‡ come from the second command, on a later commit.

## Results

Thousands of operations a second, in each round. A row without "score" is a closed loop.

| Workload | Kiloshard | First release | One PostgreSQL | ShardingSphere | Citus † |
|---|---|---|---|---|---|
| **Standard, score** | **62.7; 64.2; 61.6** | 47.7; 64.4; 47.7 | 64.1; 64.6; 68.4 | | |
| Standard | 73.7; 75.4; 76.9 | 73.3; 85.9; 79.5 | 85.6; 86.0; 85.5 | 7.7; 7.7; 7.9 | 4.5; 5.5; 3.1 |
| `small-pool` | 45.4; 41.3; 37.0 | 30.8; 37.2; 30.4 | 86.0; 77.4; 86.6 | 7.0; 7.0; 6.5 | 5.0; 5.3; 3.4 |
| `transfer` alone, 64 connections | 7.9; 8.0; 7.9 | 6.1; 6.9; 6.0 | 32.6; 32.9; 33.4 | | |
| `checkout`, score | 19.2; 19.5; 4.8 | 9.2; 12.6; 12.3 | 42.6; 44.4; 48.8 | | |
| `checkout` | 32.1; 30.0; 24.0 | 23.1; 23.0; 22.4, with errors | 53.5; 59.1; 60.8 | 2.8; 2.7; 3.0 | 4.1; 4.2; 2.4 |
| `hot-stock`, 50 connections; peers 32 | 16.5; 16.7; 16.1 | 10.2; 14.9; 13.8 | 44.7; 55.4; 59.6 | 3.0; 2.8; 2.8 | 4.4; 3.9; 2.5 |
| `hot-stock`, 2,000 connections | 15.9; 17.6; 7.7 | 9.7; 12.6; 11.5, with errors | 12.7; 16.1; 15.8 | | |
| `long-tail`, score ‡ | 25.6; 30.3; 28.4 | | 8.0; 56.7; 55.1 | | |
| `long-tail` ‡ | 46.5; 43.4; 43.6 | | 80.4; 70.7; 64.9 | 3.9; 3.8; 4.0 † | 1.6; 1.7; 1.4 |
| `marketplace`, score ‡ | none; 5.9; 2.0 | | 9.9; 37.2; 35.1 | | |
| `marketplace` ‡ | 16.3; 19.6; 19.5 | | 49.0; 49.5; 46.9 | 2.1; 2.2; 2.1 † | 2.5; 2.3; 1.6, with errors |

In the rows without ‡, Kiloshard's third round lost 369 CPU seconds to other tenants, against at most 57 for the other rounds. The first release cannot create the schema of `long-tail`.
"None" means that no rate down to a tenth of the closed loop's met 25 ms.

| Median latency of one client, ms | Kiloshard | First release | One PostgreSQL | ShardingSphere |
|---|---|---|---|---|
| `get_order` | 0.23 to 0.25 | 0.25 to 0.29 | 0.14 to 0.15 | 0.38 to 0.44 |
| Page 5,000 by OFFSET | 43 to 58 | 39 to 45 | 44 to 47 | 1,147 to 1,296 |

## CPU time

Microseconds per operation in the first round's closed loops.

| Workload | Shards | Agent | Proxies | Generator | One PostgreSQL | Its generator |
|---|--:|--:|--:|--:|--:|--:|
| Standard | 80 | 34 | 42 | 30 | 126 | 40 |
| `small-pool` | 161 | 52 | 45 | 33 | 124 | 38 |
| `transfer` | 952 | 299 | 186 | 109 | 299 | 109 |
| `checkout` | 284 | 72 | 62 | 38 | 204 | 66 |
| `long-tail` ‡ | 189 | 52 | 51 | 29 | 137 | 40 |
| `marketplace` ‡, with its report | 571 | 156 | 111 | 54 | 233 | 60 |

Batches save the shards about as much as the two hops cost. A transaction's statements cannot share a batch, and 64 servers share few flushes.

## Targets

Ratios are of medians, against one PostgreSQL unless stated.

| Measure | Target | Measured | Cause of a miss |
|---|---|---|---|
| Standard score | 2, at a median under 5 ms | 0.97, at about 12 ms | Shards and generator alone use two thirds of PostgreSQL's total. [Shorter batch intervals](batch-limit.md) delay transfers |
| `small-pool` | 0.8 | 0.48 | 64 connections on 64 shards [share no batch](batch-limit.md#roofline-at-64-connections) |
| `checkout` score | 0.7; 5 times the best peer | 0.43; 4.6 | The shards alone use more CPU time than PostgreSQL and its generator |
| `transfer` | 3 times the first release | 1.3 | [Two PostgreSQL transactions](commit-cpu.md) allow at most 1.5 |
| `hot-stock` | No error; 0.7 | No error; 0.30 at 50 connections and 1.0 at 2,000 | The cost of `checkout` without batches |
| Escrow on one product | 10 | [10 to 18 for decrements alone, and 1.1 in the mix](escrow.md), in separate runs | The rest of the mix |
| `get_order` latency | Half the best peer's | 0.58 of ShardingSphere's | PostgreSQL alone takes 0.33 of it |
| 28 statement shapes | 0.6; none under 0.25 | 0.45, or 0.35 without the best; six under 0.25, on a shared host | [Mostly scatters](shapes.md), since the shapes declare no global index |
| `long-tail` score | 1 | 0.52 | The shards alone use more CPU time than PostgreSQL and its generator. Claims and entries add writes, and [two rounds need smaller batches](multi-round-pacing.md) |
| Its messages per operation | 1.5 | 1.85 packets on [64 machines](scale-at-the-third-release.md#ids-and-variants) | 0.43 of them are between agents, and about 0.26 are claims |
| `marketplace` score | 0.7; 10 times the best peer | 0.06; 0.9. In a closed loop 0.40; 8.5 | CPU time limits the closed loop. The slowest class's p99 is already 22 to 34 ms in most trials below 8,000 ops/s: a checkout waits for up to three flushes, beside [the report](report-class.md) |
| Cold merchant page | 5 disk pages | [1.3](global-index.md), in a separate run | |
| Page 5,000 | 6,400 rows; 20 times faster than the best peer | About 4,000 rows; 27 times faster than ShardingSphere | |

## Since 593509b0

The figures above predate the fixes in the [changelog](../CHANGELOG.md). Each commit now waits for a second flush, and each cross-shard commit for
`COMMIT PREPARED`. Reads of several shards also check the order of commits. The two commits alternated three times on a shared 32-core AMD EPYC host, with 8 shards and 1 million orders. No run had an error or a wrong answer.

```sh
export KILOSHARD_URL=$(bin/kiloshard up --shards 8)
bin/kiloshard bench load --orders 1000000 --variant checkout
bin/kiloshard bench run --orders 1000000 --variant checkout --warm-up 15 --duration 10
```

| Closed loop, operations per second | 593509b0 | 66306f59 | Ratio of medians |
|---|---|---|--:|
| `standard` | 43,178; 43,790; 50,516 | 35,646; 37,705; 42,904 | 0.86 |
| `checkout` | 20,798; 24,425; 18,757 | 19,729; 20,116; 17,587 | 0.95 |

The runs of one commit differ by up to a third, so the ratios are rough; [earlier series](baseline.md#the-cost-of-the-fixes) gave as little as 0.64. The fixes were not timed one by one; each entry in `journal/bugs/` names its own costs.
