# Baseline

The tag `baseline` is commit `73cb904`, the first on which `bin/kiloshard demo` ran the main job through an
added shard without an error or a wrong answer, at 4 and at 64 shards. It has the final architecture (event
loops, agents, pipelined reads, shared commits) and no page cache or PostgreSQL tuning.

| Commit | Stage | Score | Closed loop | Runs |
|---|---|--:|--:|---|
| `73cb904` | The baseline | 3,243 | 20,619 | One, below |
| `635fd07` | The first release | 47,672 to 64,399 | 73,254 to 85,851 | Three, alternating with the next row |
| `241affa8` | The commit of [performance](../docs/performance.md) | 61,629 to 64,178 | 73,717 to 76,925 | Three |

`6d40c621`, before [combined reads](combined-reads.md), scored 49,075, 52,692 and 45,814 against 54,536, 65,058 and 55,393 for `635fd07`. Those runs had 4 million orders and 20 s of warm-up,
and the newer build [warms up more slowly](jit-options.md#other-options-side-by-side). The two causes were not separated.

`9856a2bf` has the rows of `long-tail` and `marketplace`. Its standard closed loop, with 2 million orders and 6 s measured, alternated with `e7f40757`: 72,009, 73,215 and 87,378 against 69,636, 82,606 and 92,792.
The generator's own CPU time moved with those rates, between 23 and 29 µs, so the host's speed probably explains the difference. The standard score was not measured again.

## Figures

```sh
git worktree add ../baseline baseline
taskset -c 0-15 benchmarks/compare baseline=../baseline --rounds 1 --warm-up 20 --duration 20
```

One run on 16 cores of an otherwise idle AMD EPYC virtual machine with PostgreSQL 15: 64 shards, 10 million
orders, 512 connections. No error and no wrong answer.

| Measure | Result |
|---|---|
| Closed loop | 20,619 ops/s; p99 of the slowest class 169 ms |
| CPU µs per operation, closed loop | 581: shards 418, proxies 65, agents 55, generator 38, others 6 |
| Score | 3,243 ops/s, with p99 10.9 ms |
| Page 5,000 | 34.7 ms by OFFSET, with 4,070 rows from the shards; 4.6 ms by keyset |
| Load, with indexes and vacuum | 20.3 s |

| Open-loop rate, 5 s each | 2,584 | 3,200 | 3,908 | 5,151 | 10,376 |
|---|--:|--:|--:|--:|--:|
| p99 of the slowest class, ms | 10.4 | 14.6 | 455.2 | 26.7 | 36.7 |

The score comes from the earlier bisecting search, which the stall at 3,908 ops/s misled
([benchmark method](benchmark-method.md)). Without it the score would probably be near 5,000, so compare
later versions by the closed-loop rate too.

## What it showed

The closed-loop rate was 2.8 times ShardingSphere-Proxy's 7,327 ops/s. PostgreSQL took 72% of the CPU, nearly
four times the 110 µs per operation that had been estimated for fully batched statements. So the first
work had to be on what the shards execute, not on the Java tiers.

## The cost of the fixes

Closed-loop rates against 593509b0, as ratios of the medians of three alternating runs, with 8 shards on shared hosts. The noise exceeds the differences between the rows.

| Commit | `standard` | `checkout` |
|---|--:|--:|
| 9e25c857 | 0.77 | 0.64 |
| 4f7dbd8d | 0.75 | 0.86 |
| 497909fb | 0.94 | 0.75 |
| 66306f59 | 0.86 | 0.95 |
