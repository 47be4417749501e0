# Benchmark method

## Problem

The target is a ratio to other systems, so a badly configured peer or a slow generator fakes a gain. And
a cache that serves stale pages is fast, so a benchmark that only counts rows rewards wrong answers.

## Checking answers

pgbench cannot check a page. Reading every answer from a second database would double the load on the
shared cores. So the data is a function of the seed, and the generator keeps two sorted `int` arrays
(80 MB for 10 million orders) from which it knows each page, plus a ledger of acknowledged writes.
`BenchCommandTest` corrupts rows, and loses or doubles writes with triggers, to show that each check fails.

The first audit failed on ShardingSphere: `sum(status)` rose by 484 after 2,127 acknowledged updates on
4 shards. No write was lost. The query had two columns named `sum`, and the second one was about one
shard's share. With aliases the totals are right.

## Tuning the peers

Single closed-loop runs of 5 s on 16 cores of an otherwise idle AMD EPYC virtual machine. They chose
settings; they are too short to quote as results.

| System | Orders | Connections | Generator threads | ops/s | CPU µs/op |
|---|--:|--:|--:|--:|--:|
| One PostgreSQL, default `random_page_cost` | 10 million | 32 | 4 | 54,894 | 205 |
| | | 64 | 4 | 62,367 | 206 |
| | | 128 | 4 | 62,219 | 220 |
| One PostgreSQL, `random_page_cost = 1.1` | 4 million | 64 | 4 | 77,594 | 153 |
| | | 64 | 8 | 79,271 | 163 |
| | | 64 | 16 | 97,097 | 143 |
| ShardingSphere, 64 shards | 10 million | 32 | 4 | 7,327 | 1,844 |
| | | 64 | 4 | 6,652 | 1,889 |
| | | 128 | 4 | 6,516 | 1,558 |
| Kiloshard before tuning, 64 shards | 10 million | 512 | 2 | 21,729 | 559 |
| | | 512 | 4 | 20,767 | 582 |
| | | 512 | 8 | 21,127 | 554 |

- **A wrong guess:** one generator thread per four cores is enough for every system. With `get_order` alone
  on one PostgreSQL, four threads used 3.1 cores and the whole run only 10.9 of 16. With one thread per
  core, that server's mix ran 25% faster. The peers therefore get one thread per core.
- ShardingSphere gets two connections per core. It needs about 30 s of load to warm up: its first three
  10-second runs at 64 connections gave 3,896, 6,035 and 6,464 ops/s.
- ShardingSphere's XA transactions stop near 1,000 a second with most cores idle (918 transfers, and 1,013
  reads inside BEGIN). LOCAL transactions would avoid the transaction manager, but are not atomic
  across shards. The main job needs only about 120 a second at its rate, so XA stays.
- ShardingSphere has no COPY, so `bench load --modulo-shards` fills its shards directly. Its load time is
  not comparable.

- These runs started all JVMs of a system in one session. Linux autogroup scheduling gives each session one
  CPU share, and every PostgreSQL backend is a session of its own, so the JVMs were at a disadvantage.
  That probably explains part of the gain from more generator threads. Each server now gets its own
  session, ShardingSphere-Proxy included.

## Searching for the score

The first search bisected between 0 and the closed-loop rate. On the baseline it saw p99 of 26.7 ms at 5,151
ops/s and then, after one stall, 455 ms at 3,908, so it settled on 3,243. A stall in the first trial would
have halved a score. The search now steps down from 95% of the closed-loop rate, where a stall costs one step.

## Measuring CPU

The generator reads `/proc/PID/stat` of all processes when the measurement starts and ends, and attributes
each to its nearest listed ancestor. It includes the time of exited children, since otherwise an
autovacuum worker or a closed backend takes its time out of the sum.

## The generator's own cost

It takes 35 to 40 µs per operation of the main job, on the same cores as the system. One `perf` profile against
one PostgreSQL (a busy host, 43 µs per operation) put 74% in the kernel's socket and wake-up paths and 24% in
Java code. The largest Java parts were the freshness check (5%) and row parsing (4%). Dropping checks would gain
a few microseconds, so they all stay on in timed runs.

## The trials behind the published scores

Each entry is the achieved ops/s and the p99 of the slowest class in ms. Full-length trials are bold; the
others ran 5 s.

| Run | Trials |
|---|---|
| Kiloshard, 2,048 connections | 44,067: 270.6; 41,342: 158.6; 38,986: 237.8; 36,502: 85.1; 31,969: 73.9; 27,455: 51.0; 22,792: 75.3; 18,828: 232.2; 13,687: 17.8; **13,678: 11.6** |
| Kiloshard, 512 connections | 42,028: 36.5; 40,045: 34.2; 37,711: 29.4; 35,277: 32.0; 31,057: 21.0; **31,025: 79.9**; 26,557: 22.4; **26,655: 26.4**; 22,104: 18.3; **22,073: 26.2**; 17,680: 15.3; **17,727: 17.4** |
| Kiloshard, 1,024 connections | 46,958: 115.5; 44,358: 96.6; 41,942: 75.5; 39,371: 58.5; 34,497: 76.5; 29,585: 63.5; 24,623: 41.3; 19,682: 26.2; 14,821: 218.2; 9,854: 7.0; **9,812: 7.7** |
| ShardingSphere, 32 connections | 4,998: 1648.6; 5,296: 1193.0; 5,509: 614.4; 5,477: 149.2; 4,811: 28.8; 4,117: 18.5; **4,078: 14.2** |
| One PostgreSQL, 64 connections | 78,185: 73.5; 74,258: 37.6; 70,088: 16.4; **70,170: 24.0** |

The guess was that 2,048 connections would raise Kiloshard's score, because paced batches limit the rate of
each connection. They did not: the run with 512 had the lowest p99 at high rates and the best score. The run
with 2,048 also had a busier physical host than the others, and each count ran once, so the effect of
connections is not separated from the variation between runs. Stalls of about 200 ms at low rates appear
here and on the baseline. Their cause was not found; garbage collection, checkpoints and the creation of
WAL segments are untested candidates.

## Near misses in short trials

A 5-second trial has about 4,000 transfers. Three such trials missed the limit with 26.2 to 26.8 ms, and the next one passed with
24.8 ms at a rate whose 60-second p99 was only 19.9. A short trial now rules out a rate only above 30 ms, for every system. The score
still needs 25 ms over 60 s.
