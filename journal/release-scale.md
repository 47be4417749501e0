# Scale figures of the first release

These runs were made on builds up to 635fd07, and were not repeated. `many-machines.md` explains them, and has the later ones.

Unless stated otherwise, each figure is **one run** of the [main job](../docs/benchmark.md) with every answer checked. No answer was wrong.

| Target | Measured | Met |
|---|---|---|
| 256 shards on one host serve within 60 s | 31 s | Yes |
| 300 proxies on one host at 150 MB each or less | Mean 88 MB, largest 141 MB | Yes |
| A routing change, or a restart of all 300 proxies, overloads nothing | No error beyond the closed connections | Yes |
| Cutover with 300 stale proxies: median pause 50 ms, no write over 2 s, no error | 17 ms, slowest write 95 ms, no error | Yes |
| A 39-million-row bucket moves at 100,000 rows/s | 130,694 rows/s | Yes |
| Rebalancing at 70% of the score keeps p99 under 25 ms | 18 to 33 ms in the slowest class | In three runs of five |
| 420,000 ops/s on 64 shard machines for 10 minutes, p99 at most 25 ms | 414,691 ops/s, 0.8% rejected, p99 7.5 s | No |
| At least 80% of linear from 8 to 64 shards | 56% | No |
| Growth from 64 to 72 shards at peak with no client error | Retryable errors in every run | No |

## One host

AMD EPYC, 128 GB, PostgreSQL 15, 2 million orders.

```sh
benchmarks/single-host-scale --shards 256 --proxies 2 --connections 512 --rate 0 --warm-up 20 --duration 10
benchmarks/single-host-scale --rate 4000 --warm-up 25 --restart-duration 130
```

| | 256 shards, 2 proxies (`9b65905`) | 64 shards, 300 proxies (`72ac989`) |
|---|--:|--:|
| Cores | 32 | 16, overloaded by other work |
| `up` | 31 s | 192 s |
| Main job, ops/s | 33,683 in a closed loop | 4,000 offered |
| Memory of a shard, mean (PSS) | 42 MB | 56 MB |
| Memory of a proxy, mean | 350 MB | 88 MB |
| Backends of a shard, at most | 10 | 10 |
| `shard add` under load | | No error |
| SIGKILL for all proxies under load | | 599 closed connections and no other error. All served again after 147 s |

The second column's times reflect that overload, and its cold proxies fell 20 s behind. With 32 cores, 300 proxies started in 53 s
and served 10,000 ops/s at a p99 of 17 ms (`de198f8`).

**The limit is 1,024 shards,** one for each bucket. On three 8-core VMs they start in 66 s with 33 GB of disk. The default
`bench load` takes 26 s, and 512 connections get 7,367 ops/s (`53105d3`).

### Cutovers with stale routing

`benchmarks/single-host-scale --warm-up 25 --duration 15 --cutovers 50` cuts 300 proxies off from ZooKeeper, and moves a bucket
under 2,000 writes a second 50 times (32 cores, `de198f8`):

| Milliseconds | Median | p90 | p99 | p99.9 | Maximum |
|---|--:|--:|--:|--:|--:|
| Pause of the bucket | 17 | 29 | | | 48 |
| Latency of its writes | 2.8 | | 11.4 | 32 | 95 |

### Rebalancing

`benchmarks/rebalance --connections 1024` measures the score on 16 cores, and then grows 64 shards with 10 million orders to 72
at 70% of it. Cells are p99 in milliseconds, for 60 s before / from the start of `shard add`. No run had an error.

| Commit | Score | `shard add` | `get_order` | `place_order` | `merchant_page` | `transfer` |
|---|--:|--:|--:|--:|--:|--:|
| `9b38759` | 48,790 | 74 s | 17.9 / 20.3 | 18.1 / 20.5 | 5.3 / 15.2 | 14.6 / 23.3 |
| `9b38759` | 53,596 | 65 s | 18.1 / 21.2 | 18.2 / 21.5 | 6.3 / 15.9 | 13.6 / **25.9** |
| `9b38759` | 49,480 | 67 s | 18.1 / 20.8 | 18.3 / 21.1 | 5.1 / 15.5 | 15.1 / 23.8 |
| `21a096a` | 5,537 | 22 s | 3.8 / 6.1 | 5.8 / 8.0 | 3.8 / 12.0 | 15.2 / 18.0 |
| `21a096a` | 48,379 | 78 s | 27.1 / 23.2 | 27.6 / 23.4 | 16.4 / 19.1 | 49.0 / **33.3** |

The fourth run lost 10% of its CPU time to the host, and also removed four shards within the minute. The fifth lost 1.7%, and missed 25 ms before any move.
The margin is small: a transfer waits for
three commits in turn, and the start or cutover of a move [adds about 1 ms](move-throttle.md#what-is-left-of-a-move) to its mean.

Moves also slow down when they delay statements, but never below a quarter of a stream for each agent. With the servers' writes limited to 60 MB/s, a growth at
8,000 ops/s had a `transfer` p99 of 246 and 39 ms in two runs. `moves throttle` can slow copies further.

Most of these moves stay within an agent. With fewer than 8 agents, a bucket that changes agent also makes each cached listing query its target once.

## Many machines

The machines are AMD EPYC VMs on shared hosts. Their speed varies by a factor of two, and some lose 40% of their CPU
time to other tenants. **Their network is a user-space tunnel** with an idle round trip of 3 ms, which uses up to half of
all busy cores. TLS is off. Each shard has its own VM and agent, and the slowest 8 of 72 VMs hold the added shards.

| Set-up | Commit | Shard VM | For every 8 shards | Merchant pages |
|---|---|--:|---|---|
| Standard | `d92c6d0` | 4 cores | 625,000 orders; four 5-core VMs, each with 3 proxies and a generator | [Shared cache](../docs/paging.md#shared-cache), unless stated |
| Large | `89acf4f` | 5 cores | 1.25 million orders; six 7-core VMs, each with 6 or 7 proxies and a generator | [Global index](../docs/paging.md#global-index) |

```sh
benchmarks/generate-config --control-hosts ... --database-hosts ... --added-hosts ... --proxy-hosts ... \
  --shards 64 --agents 64 --proxies 96 > cluster.yaml
kiloshard up --config cluster.yaml                                    # on every host
kiloshard bench load --url URL --orders 5000000
kiloshard bench run --url URLS --orders 5000000 --connections 450 --threads 2 \
  --warm-up 45 --duration 15 --start-at TIME --record FILE            # on every proxy host
kiloshard bench merge FILE...
```

### Scaling

A closed loop on the standard set-up. The smaller clusters ran at the same time, on the VMs of the largest. The
four middle columns are per operation.

| Shards | ops/s | Of linear | Messages to agents | Packets | CPU µs of PostgreSQL, agent, proxy, generator | Other CPU µs, mostly the tunnel | Overload errors, warm-up included |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 8, two clusters | 83,642 and 89,438 | 100% | 1.11 | 1.8 | 83, 50, 62, 34 | 142 | 0 |
| 16 | 159,985 | 92% | 1.17 | 2.3 | 81, 55, 64, 34 | 172 | 0 |
| 32 | 226,593 | 65% | 1.26 | 2.8 | 100, 79, 78, 37 | 254 | 1,606 |
| 64 | **386,375** | 56% | 1.23 | 3.1 | 107, 84, 92, 40 | 303 | 10,447 |
| 64, global index | 247,211 | | 2.35 | 5.1 | 180, 129, 141, 48 | 454 | 328,173 |

**Packets limit the scaling.** The messages per operation hardly grow, but they spread over 64 times as many connections, so
few share a packet or a system call. CPU time stays near 200 µs per packet, and the tunnel causes most of its growth.

In the last row, one shard's VM lost a quarter of its CPU time and limited the cluster. On the large set-up, the global index
reached 476,559 ops/s, which was 60% of linear.

### Ten minutes

An open loop offered 418,000 ops/s to the large set-up, through 300 proxies. **414,691 a second succeeded,** 0.8% got overload errors, and the final audit passed.

| Role | PostgreSQL | Agents | Proxies | Generators | Tunnel |
|---|--:|--:|--:|--:|--:|
| Busy cores, of 656 | 49 | 30 | 66 | 23 | 166 |

Median latency was 23 ms for `get_order` and 91 ms for `transfer`. The p99 was 7.2 to 7.5 s in every class, because generators fell
behind their schedule; over the best 20 s, the median second had 165 ms. An echo request beside the load had a median of 13 ms and
a p99 of 40 ms, so this network cannot show a p99 of 25 ms.

The errors came from the busiest shards and from VMs that lost CPU time. 96% of them fell in the first 340 s. From second 334 the
agents ran at a higher priority. [The journal](many-machines.md) has the profiles.

### Growth

Except on the large set-up, `bench verify --skip-schema-changes` ran beside each growth, and found no violation.

| Set-up | Shards | Offered ops/s, and share of the ceiling | Served ops/s | `shard add` | Errors |
|---|---|--:|--:|--:|---|
| Large, 2 million orders | 64 to 72 | 300,000, 63% | 300,200 | 23 s | 1,448 with 53300, from one shard within two seconds |
| Large, about 60 million orders | 64 to 72 | 422,000, 89% | 417,654 | 123 s | 310,340 with 53300, beginning before the growth, and 25 with 40001 |
| Standard, global index | 64 to 72 | 173,000, 70% | 172,384 | 42 s | 79,327 with 53300, from the VM that lost CPU time, and beginning before the growth |
| Shared cache, 2-core shard VMs, 32 proxies (`54ac4a3`) | 64 to 72 | 106,600, 70% | 83,773 | 58 s | 15,899 with 53300, warm-up included |
| Shared cache, 3-core shard VMs, 20 proxies (`777e8b0`) | 32 to 36 | 126,200, 70% | 126,199 | 87 of 112 buckets in 62 s | None in the first 30 s; 7,312 with 53300 after DDL |

In the last row, `shard add` began at second 10. At second 40 the checker replaced its own tables, which emptied the
cache on those two commits. **The current cache keeps its rows through such DDL, but that is measured on one host only.**
[The journal](shared-page-cache.md#growth) has the counters, and the changes between the two commits.

### Faults

At 193,000 ops/s on 72 shards of the standard set-up, one shard's machine was cut off for 6 s. Then the clock of a machine
with an ID server, a controller and a ZooKeeper member stepped 5 s back and forward again. `bench verify` found no violation in
45,128 operations. The partition raised p99 to 1.6 s, and 92,266 operations failed within four seconds. The clock steps caused no error.

At 300,000 ops/s on 72 shards of the large set-up, without standbys, three machines lost power in turn: one with proxies, one
with an ID server, a controller and a ZooKeeper member, and one with a shard. `bench verify` checked
33,072 operations and found no violation, and the audit of all 47 generators' writes passed.

The second loss caused no error. Losing the shard stopped nearly all traffic for 2 s, since every connection soon waited for it.
After that its statements failed quickly and the others ran. It served again about 25 s after its restart.

### A full-size bucket

`benchmarks/move-bucket --config FILE` moved 39 million rows between two 8-core VMs under 2,000 writes a second (`8f56cf2`).
With `--rows 8000000` on one host, `3e7df55` moved 178,124 rows a second, and neither agent used more than 1.1 GiB.

| Phase | Time | WAL | Writes' p99 in the median second | Slowest write |
|---|--:|--:|--:|--:|
| Before | | | 6.1 ms | 76 ms |
| Move | 298 s | 19.2 GB on the target | 6.5 ms | 214 ms |
| Deletion | 105 s | 9.0 GB on the source | 9.0 ms | 729 ms |

## Data larger than memory

100 million orders on 8 shards of 4 cores, 3.1 GB each, at 20,000 ops/s through 36 proxies. The cap is a
768 MB cgroup for each PostgreSQL. Cells are p50 / p99 in milliseconds at one of four generators.

| Operation | 4 million, cached | 100 million, cached | 100 million, capped |
|---|--:|--:|--:|
| `get_order` | 4.1 / 16 | 3.9 / 21 | 8.9 / 69 |
| `buyer_page` | 4.3 / 16 | 4.1 / 21 | 12.1 / 78 |
| `place_order` | 5.2 / 21 | 5.2 / 25 | 9.8 / 34 |
| `update_status` | 5.1 / 21 | 5.2 / 23 | 10.6 / 38 |
| `merchant_page` | 10.0 / 24 | 9.9 / 64 | 12.0 / 84 |
| `transfer` | 22 / 52 | 20 / 60 | 35 / 74 |

A capped shard read 7,900 pages a second. An agent sends smaller batches over more backends while
statements wait for the disk, which gives such a shard 2.4 times the throughput.

## Failover

The table gives the longest time between two acknowledged writes of one client. The cluster had 8 shards
with one standby each on 4 virtual machines of 4 cores, and each fault hit a whole machine: its agent,
its primaries and its standbys. `bench verify` and bucket moves ran throughout.

| Fault | Runs | Write pause |
|---|--:|--:|
| Power loss; the host then refuses connections | 3 | 3.0 to 3.4 s |
| Machine paused | 1 | 4.2 s |
| Partition: complete, one-way, or together with a proxy | 3 | 4.1 to 4.3 s |
| Only the link to the standbys cut | 1 | 2.5 s |

`failover_timeout_millis` is the part that detects a silent node. `bin/test -Dtest=FailoverTest` prints the
same measure on one host, where a switchover takes 2.1 to 2.5 s.

### Effect on the other shards

The cluster has 4 shards with one standby each, and 2 agents. One client updates a row of the failing
shard every 5 ms. Through the same proxy, `pgbench -M prepared -c 12 -R 1000 -l` updates rows of the other
three. Their p99 includes schedule lag, and covers the 4 s before and the 4 s after the fault. Each range
covers three runs.

| Fault | Write pause of the shard, s | Others' p99 before, ms | Others' p99 after, ms |
|---|--:|--:|--:|
| Primary killed (`SIGKILL`) | 2.1 to 2.3 | 9 to 15 | 9 to 17 |
| Primary paused (`SIGSTOP`) | 3.8 to 3.9 | 9 to 11 | 9 to 52 |
| Standby killed | 0.5 to 0.6 | 7 to 11 | 10 to 12 |
| Standby paused | 2.6 to 2.7 | 7 to 16 | 8 to 13 |

The 32-core host was shared with other work (load average about 90), and the data was on tmpfs. On
its shared disk, p99 reached 1.0 s before a fault and 1.8 s after one; [the journal](failover.md) has those runs.

### Cost of a standby

8 shards and 500,000 orders on 16 cores of an AMD EPYC virtual machine. The standbys share those cores
and the disk, and add no network delay. Each range covers three alternating runs.

| | No standby | One standby |
|---|--:|--:|
| Order mix, 256 connections: operations/s | 36,283 to 36,436 | 30,753 to 31,497 |
| p99 of the slowest class, ms | 18.6 to 21.9 | 22.5 to 27.0 |
| PostgreSQL CPU per operation, µs | 75 to 77 | 129 to 137 |
| `place_order`, one connection: median, ms | 0.77 to 0.91 | 1.52 to 1.86 |

```sh
taskset -c 0-15 benchmarks/compare kiloshard --shards 8 --orders 500000 --merchants 1000 --rounds 1 \
  --warm-up 9 --duration 5 --experiments mix@256,place_order@1 --up-argument=--standbys=1
```

