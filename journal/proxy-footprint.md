# A proxy's memory and CPU

## Problem

300 proxies must fit on one host at 150 MB each. Under the main job, a proxy with a 48 MB heap had 263 MB
resident. Native memory tracking showed 32 MB of direct buffers, 24 MB of compiled code and 24 MB of
metaspace. Trimming the C heap returned 64 MB.

All figures come from a 32-core VM that other work overloaded (load average 40 to 160). The variants ran
at the same time on one cluster, as `benchmarks/compare-proxies` does, so compare only within a run.

## Memory

One run of 81 s, with 64 connections and 2,000 offered operations a second per proxy.

| JVM option, each alone | Resident MB | Kept |
|---|--:|---|
| None | 214 | |
| `-XX:TrimNativeHeapInterval=10000` | 143 | Yes |
| `-XX:CICompilerCount=2` | 146 | Yes |
| 1 MiB Netty chunks (`maxOrder=7`) | 186 | Yes |
| No Netty leak detection | 188 | Yes |
| `-XX:+UseCompactObjectHeaders` | 223 | No |
| All five | 124 | |

The leak detector's figure is probably noise: the runs below show no difference in size. With 128 connections
and up to 11,000 operations a second, the kept options gave 140 to 156 MB. That meets the target at a
300-proxy share of the load, and not always above it. `-XX:MetaspaceSize=64m` answers a full collection of
78 ms that the default threshold caused at start-up; it was not measured alone.

## CPU

In a profile of the main job on 8 shards, system calls took 50% of the samples. Including their Java
wrappers, sending took 29%, waiting and waking 16%, and receiving 7%. Routing and encoding a statement
took 10%. A proxy already makes one read and one write per request, so its Java code has no large item.
With inlined literals, parsing takes 10% and tokenizing, which happens twice, 7%.

Microseconds per operation, with 5,000 offered operations a second per proxy. The cluster fell behind in
runs 2 and 3.

| Variant | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Pooled buffers, epoll (kept) | 97.6 | 106.8 | 67.6 |
| One reused input and output buffer per event loop (commit `e16bfe4`) | 100.8 | 108.4 | 68.0 |
| Reused buffers, io_uring | 96.0 | 109.2 | 66.4 |
| Reused buffers, leak detection on | 101.6 | 111.6 | 68.4 |

- The guess that pooled buffers cost cache misses was not confirmed. Reuse was no faster in any run, and
  is reverted.
- io_uring was within the noise. To repeat it, replace `Epoll` by `IoUring` in `Transport` and add Netty's two
  io_uring artifacts. It has not been tried on an idle host.
- Two compiler threads did not slow the warm-up. After 30 s they gave 86.0, 105.6 and 82.0, against 88.8,
  101.8 and 85.0 with twelve.

## More proxies than cores

300 cold proxies on 32 cores fell 16 s behind an open loop of 10,000 operations a second. Each gets only 33
operations a second, and each JVM profiles and optimizes the same code again. 75 proxies on an 8-core VM
reproduced it, one run each:

| Compiler | Proxy CPU, µs/op | p99 of the slowest class | Mean memory |
|---|--:|--:|--:|
| Tiered | 1,268 | 16 s | 100 MB |
| `-XX:TieredStopAtLevel=1` | 709 | 15 ms | 85 MB |

`up` therefore omits the optimizing compiler above two proxies per core. It is no general default: at 1,100
operations a second each, four warm proxies needed 1.2 to 1.4 cores without it and 0.85 to 1.0 with it.

The largest of 300 proxies then had 151 MB, probably one that had served the load's COPY and filled its 96 MB heap.
With the minimum heap at 80 MB, the largest of 75 had 142 MB after the same load, and the largest of 300 had 141 MB in two runs.

Killing all 300 under load on 16 busy cores gave 3,074 errors with 53000 beside the closed connections. Probably the 300 starting JVMs
starved the agents and ID servers beyond their timeouts. The supervisor now starts one proxy per core at a time. One run each, the
second on a busier host:

| Starts | 53000 | First operations after | All proxies ready after |
|---|--:|--:|--:|
| All at once | 3,074 | About 23 s | 90 s |
| 16 at a time | 0 | About 6 s | 147 s |

## Large messages

A proxy exits when its heap is exhausted, so one huge query could end every connection. A size limit alone
is not enough, since many sessions can send one at once. Large messages therefore reserve an estimate from
a shared budget, and the lexer limits the token count. With a 96 MB heap, a
30,000-row INSERT and a 5 MB value succeeded. Of six concurrent 5 MB values, one succeeded and five got
`53300` in about 0.1 s.

Planning runs on the event loop, so a query near the limit delays that loop's other sessions. Queries of a
million tokens took 4 to 10 s end to end here, which is why the limit is 500,000.
