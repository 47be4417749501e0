# Baseline

The tag `baseline` is commit `73cb904`, the first on which `bin/kiloshard demo` ran the main job through an
added shard without an error or a wrong answer, at 4 and at 64 shards. It has the final architecture (event
loops, agents, pipelined reads, shared commits) and no page cache or PostgreSQL tuning.

| Commit | Stage | Score | Closed loop | Runs |
|---|---|--:|--:|---|
| `73cb904` | The baseline | 3,243 | 20,619 | One, below |
| `635fd07` | The first release | 47,672 to 64,399 | 73,254 to 85,851 | Three, alternating with the next row |
| `241affa8` | The commit of [the second release's figures](second-release-performance.md) | 61,629 to 64,178 | 73,717 to 76,925 | Three |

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

## 060458c3 against 32eb72d9

The two commits alternated three times, with the command and the host of [performance](../docs/performance.md#method). Operations per second; no run reported an error or a wrong answer.

| Workload | 32eb72d9 | 060458c3 | Ratio of medians | PostgreSQL beside 32eb72d9 | PostgreSQL beside 060458c3 |
|---|---|---|--:|---|---|
| Standard | 63,734; 68,217; 70,429 | 73,876; 71,478; 64,838 | 1.05 | 85,863; 94,361; 74,232 | 88,893; 88,601; 86,193 |
| `small-pool` | 28,253; 31,590; 33,272 | 35,477; 35,183; 29,967 | 1.11 | 91,619; 91,677; 23,939 | 80,082; 89,902; 48,457 |
| `checkout` | 13,716; 16,355; 15,498 | 25,641; 21,598; 19,921 | 1.39 | 63,712; 61,956; 27,414 | 58,166; 62,795; 67,776 |
| `hot-stock` | 12,936; 14,691; 13,960 | 14,814; 13,964; 13,967 | 1.00 | 59,240; 44,053; 44,598 | 49,842; 55,543; 57,642 |

The physical host was oversubscribed in the third round. The virtual CPUs waited 261 s in the run of 32eb72d9 and 27 s in that of 060458c3, against under 2 s in each other run.
**Only `checkout` gained beyond the noise:** the two commits' ranges overlap for the other workloads.

| Medians, 32eb72d9 → 060458c3 | Ratio to PostgreSQL | p99, ms | Shards, CPU µs | Agent | Proxies |
|---|---|---|---|---|---|
| Standard | 0.79 → 0.81 | 58 → 48 | 82 → 81 | 50 → 38 | 43 → 43 |
| `small-pool` | 0.34 → 0.44 | 18 → 15 | 196 → 196 | 112 → 77 | 56 → 58 |
| `checkout` | 0.25 → 0.34 | 5,001 → 1,814 | 567 → 374 | 193 → 128 | 100 → 98 |
| `hot-stock` | 0.31 → 0.25 | 23 → 23 | 390 → 398 | 245 → 201 | 131 → 138 |

The ratio of `hot-stock` fell because PostgreSQL's median differed between the two series. An earlier series put 32eb72d9's standard mix at 0.93 of PostgreSQL, which reached only 75,379 ops/s there.

## 8a2ded4e against c59aa665

The two commits alternated three times, with the command and the host of [performance](../docs/performance.md#method). To save time, PostgreSQL ran only after 8a2ded4e.
Operations per second; no run reported an error or a wrong answer.

| Workload | c59aa665 | 8a2ded4e | Ratio of medians | PostgreSQL |
|---|---|---|--:|---|
| Standard | 71,071; 72,353; 72,667 | 71,624; 69,625; 71,795 | 0.99 | 91,124; 79,849; 58,117 |
| `small-pool` | 32,946; 33,391; 32,201 | 32,405; 31,630; 33,108 | 0.98 | 90,332; 84,466; 71,960 |
| `checkout` | 24,130; 20,993; 22,351 | 20,589; 20,172; 24,844 | 0.92 | 68,261; 57,104; 45,945 |
| `hot-stock` | 14,894; 14,904; 14,081 | 13,393; 13,596; 14,763 | 0.91 | 63,596; 51,505; 35,245 |

The virtual CPUs waited 219 s for the physical host in the third run of 8a2ded4e and PostgreSQL, against under 3 s in each other run.
**No workload gained.** All four medians fell, although the ranges overlap. The standard mix's ratio to PostgreSQL rose from 0.81 to 0.90 only because PostgreSQL was slower than in the series above.

| c59aa665 → 8a2ded4e | p99 of the slowest class in each run, ms | Shards, median CPU µs | Agent | Proxies |
|---|---|---|---|---|
| Standard | 45; 41; 40 → 59; 54; 52 | 79 → 80 | 39 → 40 | 39 → 42 |
| `small-pool` | 16; 15; 16 → 16; 17; 16 | 192 → 199 | 89 → 95 | 59 → 59 |
| `checkout` | 1,080; 1,723; 2,546 → 4,260; 779; 304 | 349 → 365 | 123 → 143 | 98 → 99 |
| `hot-stock` | 24; 22; 22 → 22; 22; 22 | 389 → 413 | 182 → 224 | 129 → 136 |

Two costs lie outside the old ranges in every run, and their causes were not investigated:

- The slowest class of the standard mix has a higher p99, and its p50 rose from 19 to 22 ms to 28 to 29 ms.
- In `hot-stock`, the agent uses 196 to 230 µs for each operation, against 176 to 194.

## 1c522974 against 01462cb1

The two commits alternated three times, with the command and the host of [performance](../docs/performance.md#method). Operations per second; no run reported an error or a wrong answer.

| Workload | 01462cb1 | 1c522974 | Ratio of medians | PostgreSQL beside 01462cb1 | PostgreSQL beside 1c522974 |
|---|---|---|--:|---|---|
| Standard | 49,462; 69,695; 73,440 | 77,049; 71,212; 69,974 | 1.02 | 62,320; 97,699; 86,768 | 96,480; 99,130; 89,415 |
| `small-pool` | 20,892; 31,791; 34,176 | 37,799; 33,224; 32,231 | 1.05 | 61,522; 92,824; 87,700 | 92,419; 92,915; 86,393 |
| `checkout` | 15,661; 20,878; 25,649 | 24,166; 27,158; 21,197 | 1.16 | 69,216; 67,498; 60,955 | 68,164; 69,775; 62,248 |
| `hot-stock` | 8,190; 13,395; 15,755 | 14,972; 18,106; 14,464 | 1.12 | 64,559; 61,040; 54,070 | 58,745; 62,179; 62,225 |

The virtual CPUs waited 148 s for the physical host in the first run of 01462cb1, against under 2 s in each other run. That lowers its medians, and raises the ratios.
**No rate changed beyond the noise:** each median of 1c522974 lies between the other two runs of 01462cb1.

The standard mix's ratio to PostgreSQL is 0.74, against 0.90 in the series above, because PostgreSQL's median rose from 79,849 to 96,480. Kiloshard's was 71,624 there and is 71,212 here.

| 01462cb1 → 1c522974 | Ratio to PostgreSQL | p99 of the slowest class in each run, ms | Shards, median CPU µs | Agent | Proxies |
|---|---|---|---|---|---|
| Standard | 0.80 → 0.74 | 193; 51; 48 → 47; 59; 59 | 82 → 81 | 41 → 41 | 43 → 41 |
| `small-pool` | 0.36 → 0.36 | 29; 17; 18 → 14; 15; 16 | 216 → 193 | 92 → 93 | 62 → 57 |
| `checkout` | 0.31 → 0.35 | 642; 1,486; 800 → 2,096; 2,105; 728 | 364 → 327 | 142 → 120 | 100 → 82 |
| `hot-stock` | 0.22 → 0.24 | 40; 23; 21 → 22; 16; 21 | 423 → 384 | 223 → 196 | 142 → 128 |

The p99 of `small-pool` is lower in every run. Two median p99s rose, and their causes were not investigated:

- The standard mix, from 51 to 59 ms. 8a2ded4e had 52 to 59 ms in the series above.
- `checkout`, from 800 to 2,096 ms. 8a2ded4e had 304 to 4,260 ms, so three runs cannot establish a regression.

## 7fb60f3c against 32eb72d9

The two commits alternated three times, with the command and the host of [performance](../docs/performance.md#method). To save time, PostgreSQL ran only after 7fb60f3c.
Operations per second; no run reported an error or a wrong answer.

| Workload | 32eb72d9 | 7fb60f3c | Ratio of medians | PostgreSQL |
|---|---|---|--:|---|
| Standard | 55,404; 70,494; 63,120 | 71,680; 75,173; 69,475 | 1.14 | 91,790; 85,831; 93,468 |
| `small-pool` | 28,245; 32,305; 28,628 | 32,432; 35,110; 32,312 | 1.13 | 92,447; 91,818; 96,092 |
| `checkout` | 14,323; 15,807; 15,408 | 24,332; 23,881; 21,155 | 1.55 | 65,243; 60,644; 68,228 |
| `hot-stock` | 13,792; 14,384; 13,424 | 13,830; 12,406; 15,022 | 1.00 | 57,939; 58,750; 61,731 |

The virtual CPUs waited 8 s for the physical host in the first run of 32eb72d9, against under 1 s in each other run.
**Only `checkout` gained clearly.** The standard mix's ranges overlap, and 32eb72d9 had a median of 68,217 in [an earlier series](#060458c3-against-32eb72d9). The ranges of `small-pool` are 7 ops/s apart.

| 32eb72d9 → 7fb60f3c | Ratio to PostgreSQL | p99 of the slowest class in each run, ms | Shards, median CPU µs | Agent | Proxies |
|---|---|---|---|---|---|
| Standard | 0.69 → 0.78 | 142; 47; 70 → 56; 49; 53 | 82 → 81 | 56 → 40 | 46 → 41 |
| `small-pool` | 0.31 → 0.35 | 20; 19; 20 → 17; 16; 16 | 206 → 203 | 125 → 90 | 65 → 59 |
| `checkout` | 0.24 → 0.37 | 5,374; 6,378; 4,272 → 392; 1,206; 2,443 | 554 → 339 | 206 → 122 | 112 → 87 |
| `hot-stock` | 0.23 → 0.24 | 24; 23; 24 → 22; 30; 20 | 386 → 401 | 240 → 228 | 136 → 137 |

The second run of `hot-stock` was worse than every run of 32eb72d9, in rate and in p99. The generator's own CPU time rose there too, to 93 µs from 67 to 72. The cause was not investigated.
Against 1c522974 in the series above, the medians are 1.01, 0.98, 0.99 and 0.92, and all ranges overlap.

## A slow machine at f659b7be

[Performance](../docs/performance.md#a-slow-machine) has the commands and the two runs that gave results. The older commits did not run again: 32eb72d9's figures are from 12 CPUs of a busy host, and 8a2ded4e's from the same kind of host as these.
Ratios are the p99 on healthy shards with the fault, over that without.

| Scenario | 32eb72d9 | 8a2ded4e | f659b7be | Target |
|---|---|---|---|---|
| `slow-200`, writes | 5.2 to 9.1 | 1.5; 1.3 | 0.8; 1.3 | 1.5 |
| `slow-200`, point reads | 5.2 to 8.8 | 1.6; 1.7 | 0.9; 1.2 | 1.5 |
| `slow-200+aggregates`, writes | 6.7 | 1.5; 1.4 | 2.1; 1.8 | 1.5 |
| `slow-200+small-pool`, main pool | 76; 65 | 10.0; 10.3 | 5.1; 7.3 | 3 |
| `deep-cursors`, writes | 10, at 820 pages a second | Not run | 2.0; 1.8, at 680 and 606 a second | 1.5 |
| `tenth-speed+standbys`, goodput | 42% | Not run | 99%; 100% | 95% |
| `cold-start`, backlog | 34 s, of up to 8.9 s | Not run | 14 s, of up to 3.7 s; 26 s, of up to 6.3 s | 5 s, of up to 1 s |

**`slow-200+aggregates` is worse than at 8a2ded4e in both runs**, and its ceiling was 52,000 to 53,000 ops/s against 60,000 to 63,000. The two commits ran on different virtual machines, so the cause can be the host or the code.

The baseline of `cold-start` is that of the `deep-cursors` before it. The summary of run 2 of `tenth-speed+standbys` lost its timeline, because it could not format a second without a p99.

## Standard tools at f659b7be

[Performance](../docs/performance.md#pgbench-sysbench-and-tpc-c) has the commands. 32eb72d9 ran with the scripts of f659b7be, once, between runs 1 and 2.
Three runs of each commit were planned, but a limit of 18 minutes ended the series in run 3. Transactions per second; every consistency check passed.

| Workload | 32eb72d9 | f659b7be, run 1 | Run 2 | Run 3 | Run 2 over 32eb72d9 |
|---|--:|--:|--:|--:|--:|
| `tpcc` | 521 | 487 | 842 | Not run | 1.62 |
| `tpcb-like` | 1,404 | 650 | 2,054 | 2,146 | 1.46 |
| `oltp_point_select` | 22,617 | 20,398 | 37,562 | 18,646 | 1.66 |
| `oltp_read_write` | 562 | 305 | 530 | Not run | 0.94 |
| Wait of the virtual CPUs for the physical host, s | 1.8 | 75.5 | 0.2 | 23.3 | |

**These runs establish neither a gain nor a regression.** Run 1 was slower than 32eb72d9 in every workload, and run 3 in `oltp_point_select`, but both waited for the physical host.
`oltp_read_write` was slower than 32eb72d9 in both runs, the quiet one included, so it should be repeated first.

The earlier figures, at 90519b71 on another, loaded host, had ratios to PostgreSQL of 0.47 and 0.26 for `tpcc`, 0.19 for `tpcb-like`, 0.40 for `oltp_point_select` and 0.09 for `oltp_read_write`.
PostgreSQL was faster there, with 156,267 to 197,808 point selects a second, so the rates are not comparable.
