# Lease lapses

These measurements are of commit cc97a9f5 alone. [Stable page overload](stable-page-overload.md) combines it with further changes.

## Problem

This is loop 1 of [pages under overload](pages-under-overload.md). A lapse of one shard's lease rejected every page in progress on that subscriber, and a revocation repeated them.
The renewal was recorded as a cross-shard write to all tables, so the proxy also rejected every page that had merely *waited* for that lease, and had read its rows afterwards.

## Options

| Option | Verdict |
|---|---|
| Make only that shard stale, and query it | Not built. Every page would query the slowest shard, and a cross-shard transaction would need a read at a timestamp |
| Wait for the renewal, and fail if it has a write to the listing or a new pending write that may concern it | Built first. It discarded 494 attempts for 524 pages, against 775 for 445 before. In a run with temporary counters, all 83 failures came from overdue commits, whose partitions are unknown |
| **The same, and wait for the end of such a commit** | Chosen. It needs no query |

## Rule

A publisher queues its changes whether or not writes wait for them, so a usable lease arrives with every write that did not wait.
After a page has read its rows and the witnesses have confirmed that moment, `LeaseValidation` checks each shard, not necessarily at the same time:

1. The page waits until the shard's lease is usable.
2. If the lease has neither lapsed nor been revoked since the attempt began, the shard passes.
3. Otherwise the page waits for the end of the overdue commits and table locks that were reported between its start and that renewal.
4. The shard passes unless it has reported a write that may concern the partition since the attempt began. The page then equals one that was read under an uninterrupted lease.

A failure has the former outcome: a repetition in the agent after a revocation, and a rejection after a lapse. After 1 s of waiting, the page is declined and names the shard.
A new term, a new connection or epoch, and an interruption of a shard outside the request, such as a cutover's target, still invalidate all pages in progress.

Two things could begin and end between two batches without a trace. A batch now lists a cross-shard write that has ended, because its commit has no change if the partition already lags.
It also reports the beginning of a whole shard's lag.

## Checks

`LeaseLapseTest` interrupts leases while some of a page's queries wait. 6,209 seeds had 183,066 lapses, 45,810 accepted revocations, 141,298 accepted pages and no violation.

| Removed | First failing seed |
|---|--:|
| The wait for the renewal | 6 |
| The check of the reported writes | 15 |
| The ended cross-shard writes in a batch, which the test keeps as a negative control | 15 |
| The time of a revocation; of a lapse (both before step 3 existed, like the next row) | 6; 15 |
| A pending write; a row's change; a partition's lag as a reported write | 15; 215; 730 |
| The wait for an overdue commit | None in 6,192. It has an example test, as has the lag of a whole shard |
| A changed lease as a reported write; the check of the shards outside the request | None in 2,681; none in 2,910. **No test covers these** |

The first version of the simulation missed the negative control in 10,000 seeds. A single jump of the clock let each publisher renew its lease, so writes still waited.

## Measurement

This is the earlier reproduction at a smaller size: `marketplace` on 8 agents and 2 proxies, with 100,000 orders and 200 connections. One machine was stopped for 45 ms of every 50, and another for 300 of every 500.
The cluster had 6 CPUs of a shared host whose load average was 57 to 72. New and old clusters alternated, and each ran twice for 20 s. The old code has the new counters. No answer was wrong.

| | Before | After |
|---|---|---|
| **First 20 s, from a cold start** | | |
| Ops/s | 175, 202, 316 | **162**, 257, **118** |
| Pages | 222, 277, 440 | 227, 333, 150 |
| Pages' p50, s | 9.1, 4.7, 2.3 | 8.4, 3.9, 13.4 |
| `no_lease` | 432, 264, 195 | **1,451**; 349; **1,364** |
| **Second 20 s** | | |
| Ops/s | 434, 710, 546 | 802, 885, 497 |
| Pages | 624, 973, 745 | 1,122; 1,242; 715 |
| Pages' p50, s | 1.7, 0.8, 0.9 | 0.6, 0.5, 1.2 |
| Pages' p99, s | 19, 17, 19 | 12, 12, 17 |
| Lapses | 467, 359, 421 | 333, 282, 431 |
| `lapse` | 287, 342, 217 | 192, 231, 68 |
| `revocation` | 494, 933, 582 | 101, 62, 34 |
| `cross_shard_write` | 538, 701, 540 | 0, 0, 0 |
| `later_commit` | 2, 39, 21 | **576, 557, 351** |
| These four, for each page | 2.1, 2.1, 1.8 | 0.8, 0.7, 0.6 |
| Agents' shard queries for each page | 6.1, 5.9, 5.4 | 3.2, 2.8, 3.5 |
| Fallbacks to all shards | 35, 48, 77 | **110, 165**, 39 |

An earlier old cluster, on a quieter host, ran 319 and then 919 ops/s.

**Discarded attempts fell to a third, and the pages' shard queries to about half. The rate shows no certain gain, and the collapse remains.**

- In two cold starts of the new code, nearly all pages were declined for a lease, and the agents sent 251 and 0 shard queries. So these pages did not reach the new rule.
  A slow shard may never have granted its first lease, which needs a write. That was not verified, and none of the four old clusters did it.
- The order of commits now rejects many pages, and fallbacks rose in two runs. The other rejections probably hid these, since each attempt counts once.
- Nothing was measured at full size, or without a fault. The history checker and the cluster tests did not run.

## What remains

- The lapses are as frequent as before, and every page still waits for the slowest lease. Renewals off the shard's event loop were not built.
- A slow shard's overdue commits name no partition, so each makes all pages wait, and then query that shard.
- A busy listing usually has a write from the interrupted shard, so its pages are still repeated.
