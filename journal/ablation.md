# What each default gains by itself

The main job at commit 534af7e, on 64 shards, 10 million orders, 1,024 connections and 16 cores. Each variant removes
one thing. Agents and proxies restart for each run, warm up for 18 s, and serve a closed loop for 4 s and then 50,000
operations a second for 5 s. The three rounds alternate. The test suite ran on the machine's other cores during most
of them, and the caches were still cold, so no run met the 25 ms limit.

| Removed | Closed loop, thousand ops/s | CPU µs per operation at 50,000 | `transfer` p99 at 50,000, ms |
|---|---|---|---|
| Nothing | 65.1, 68.8, 75.5 | 243, 245, 224 | 73, 124, 84 |
| [Pinning](cpu-affinity.md) of agents and proxies | 43.6, 36.3, 54.0 | 284, 317, 235 | 1014, 1577, 155 |
| [Pacing](batch-pacing.md) | 52.1, 49.6, 62.3 | 282, 272, 286 | 219, 219, 137 |
| [Applying writes](merchant-pages.md) to cached pages | 55.9, 56.9, 57.6 | 269, 251, 269 | 97, 175, 211 |
| Reads in write batches | 58.2, 59.2, 70.0 | 271, 246, 258 | 130, 125, 86 |
| [Batch slots](tail-latency.md) | 56.1, 68.9, 71.3 | 251, 228, 241 | 168, 92, 80 |
| The collector and heap options | 58.6, 68.3, 71.7 | 255, 221, 251 | 121, 90, 154 |
| `SCHED_BATCH` for shards | 64.5, 76.4, 70.7 | 262, 234, 255 | 127, 106, 79 |

By the medians, pinning gains 58% in the closed loop, pacing 32%, applying writes 21% and mixed batches 16%. Each
was ahead in all three rounds.

**Batch slots, the collector options and `SCHED_BATCH` show no gain beyond the noise.** The first two rest on the
single trials and pause logs in [tail-latency.md](tail-latency.md). `SCHED_BATCH` has never shown a clear gain, and
is a candidate for removal.
