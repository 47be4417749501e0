# The first release's performance

At 64 shards on 16 cores, Kiloshard serves the [main job](../docs/benchmark.md) at 10 to 14 times the rate of
ShardingSphere-Proxy, with no more CPU time than one unsharded PostgreSQL. Under the 25 ms limit on p99, three rounds gave
21, 5.4 and 12 times. **That score varies widely on shared hosts, for all three systems.**

[Scale](../docs/scale.md) has the figures for hundreds of processes and many machines, and
[capacity](../docs/capacity.md) sizes a deployment.

## Set-up

16 cores of a 32-core AMD EPYC virtual machine with 125 GB of memory; PostgreSQL 15 and JDK 25. The load
generator shares the cores. There are 10 million orders, which fit in memory. Commits are durable, and Kiloshard
has its default settings, with 2 proxies and 2 agents. No timed run had a wrong answer.

## Main job

```sh
taskset -c 0-15 benchmarks/compare --experiments curve
```

| System | Connections | Score, ops/s | Closed loop, ops/s |
|---|--:|---|---|
| Kiloshard, 64 shards | 1,024 | 63,890; 17,780; 41,409 | 85,128; 88,943; 63,713 |
| ShardingSphere-Proxy 5.5.3, 64 shards | 32 | 3,046; 3,314; 3,400 | 6,117; 8,287; 6,198 |
| One unsharded PostgreSQL | 64 | 3,222; 63,677; 48,089 | 32,183; 66,974; 64,090 |
| Kiloshard at the tag [`baseline`](baseline.md), one 20 s run | 512 | 3,243 | 20,619 |

Each round ran the three systems in turn on new data, with 30 s of warm-up and 60 s measured (`f5c9f21`). The machine ran nothing
else, but its host did. The virtual CPUs waited for 36% of their running time during the first round's PostgreSQL and Kiloshard,
9% during its ShardingSphere, and under 1% otherwise.

In the second round, Kiloshard's p99 was 20 ms in a short trial at 66,706 ops/s, and then up to 479 ms at lower rates. The cause is
unknown. On quieter hosts ShardingSphere has scored up to 4,991, and one PostgreSQL 68,246 with 86,268 in the closed loop.
Kiloshard's median is 8.3 times that 4,991. Citus is not measured.

On a quiet host, `bench run --connections 1024 --rate 52000 --warm-up 40
--duration 600` had **a p99 of at most 18.5 ms in every class over ten minutes,** and no error (`b515d5d`). That rate is 10.4 times 4,991.

The current code has the scores of the [rebalancing runs](release-scale.md#rebalancing). One run of ShardingSphere-Proxy among them scored 3,182, with 6,362 in the closed loop.

With `page_cache_heap_percent=0`, one run on a slow host scored 18,982 against ShardingSphere's 906 (`24294d2`). The host's speed changed between the two.

![p99 of the slowest class against throughput, in all trials](release-latency.svg)

## Roofline

CPU µs per operation in the closed loop of the second round.

| Process | Estimate | Kiloshard | ShardingSphere | One PostgreSQL | Kiloshard's profile |
|---|--:|--:|--:|--:|---|
| PostgreSQL | 75 | 73 | 1,132 | 159 | Index scans 19%, WAL flushes 13%, executor start-up 8%, commit marks 8% |
| Agents | 20 | 23 | | | A quarter is system calls |
| Proxies | 41 | 33 | 633 | | Half is system calls |
| Load generator | 45 | 26 | 64 | 48 | Over half is system calls |
| Total | 180 | 156 | 1,830 | 206 | |

The estimates are for full batches without a scatter, and a proxy as lean as PgBouncer. At 156 µs, 16 cores
allow 103,000 operations a second. `transfer` sets the score, because its five round trips to shards include [three commits in turn](tail-latency.md#the-steps-of-a-transfer).

## Operation classes and variants

Closed-loop ops/s from single runs of 3 to 14 s on a busy host, so compare only within a row. The rows that begin with
"With" are from `24294d2`, and the others from `265ba3d`.

```sh
benchmarks/compare kiloshard shardingsphere --rounds 1 --orders 4000000 \
  --experiments mix:14,classes:3,variants:3,get_order@1:4,mix@1:3,mix@64:3,mix@2000:3
```

| | Kiloshard | ShardingSphere | Ratio |
|---|--:|--:|--:|
| Main job | 58,509 | 4,444 | 13 |
| With 1 connection | 539 | 411 | 1.3 |
| With 64 connections | 20,293 | 5,223 | 3.9 |
| With 2,000 connections | 46,156 | 4,211 | 11 |
| With the simple protocol | 33,427 | 2,572 | 13 |
| With 6% transfers on hot rows | 29,559 | 4,594 | 6.4 |
| `get_order` | 107,087 | 21,618 | 5.0 |
| `buyer_page` | 77,331 | 16,281 | 4.7 |
| `place_order` | 74,474 | 13,892 | 5.4 |
| `update_status` | 84,421 | 15,061 | 5.6 |
| `merchant_page` | 30,476 | 645 | 47 |
| `transfer` | 4,441 | 762 | 5.8 |
| `get_order_by_id` | 112,696 | 887 | 127 |
| `get_order_in_transaction` | 51,180 | 827 | 62 |
| `filtered_merchant_page` | 39,045 | 528 | 74 |
| `merchant_total` | 5,304 | 662 | 8.0 |

The hot-row mix saturates its hottest account: transfers had a p99 of 3.6 s, and 46 got 53300. No other run had an error.
The main job reaches 54,338 ops/s with text keys and 59,399 with uuid keys (`c74cc56`), and 64,691 with client TLS (`36096bf`, 2 million orders).

## Targets on one host

| Measure | Target | Measured | Met |
|---|---|---|---|
| Score against the best peer | 10 times | 21, 5.4 and 12 times; 15, 17, 16, 1.7 and 15 times with the current code | In six runs of eight |
| The same with the scatter alone | 5 times | 21 times in that one run, and 3.8 times ShardingSphere's best score | In one round |
| CPU per operation | That of one PostgreSQL | 0.62, 0.76 and 0.98 times that, in the closed loop | Yes |
| Each operation class alone | 3 times the best peer | 4.7 to 47 times, in a closed loop | Yes |
| `place_order` alone, 8 shards | One PostgreSQL's rate | 83,000 to 89,000 against 21,000 to 31,000 | Yes |
| `get_order` alone, 8 shards | One PostgreSQL's rate | 125,000 to 156,000 against 208,000 to 214,000 | No |
| `get_order` latency, one client | Half the best peer's | Median 0.41 against 0.90 ms in the run above. Separate runs on quiet hosts gave 0.24 to 0.34 against 0.36 to 0.47 | On a busy host |
| Rebalancing at 70% of the score | p99 under 25 ms | [18 to 33 ms](release-scale.md#rebalancing) | In three runs of five |
| Page 5,000 of a merchant with 6.4 million orders | 6,400 rows sent; 20 times faster | 3,904 rows; 28 ms against 2,071 ms | Yes |
| IDs as single requests | 200,000/s through faults, p99.9 under 10 ms | See [IDs](../docs/ids.md) | In two runs of three |
| IDs in batches of 1,000 | 10 million/s | 34 million/s | Yes |

- A lookup costs 78 to 89 µs of CPU time against one PostgreSQL's 67 to 69. Batching saves 28 µs in PostgreSQL, but the proxy and the agent
  add 37, of which 18 are system calls. Equality would leave them 10 µs for all other work. With `proxy_event_loops=3`, the rate is 168,000.
- One client's lookup takes 0.11 to 0.14 ms on PostgreSQL alone. The [journal](one-client-latency.md) has the rest.
- The 8-shard figures are three alternating runs on 2 million orders (`24294d2`). The deep page is from `6116329`, with
  `--orders 6400000 --merchants 1 --experiments deep_page`.
