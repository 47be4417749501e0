# AOT caches for the proxy and the agent

## Problem

A cold cluster serves a small part of its warm rate for tens of seconds, so a restart under load leaves a backlog. JDK 25 can store loaded classes and method profiles in a cache, which fits one JDK build and one set of jars.

## Options

| Option | Verdict |
|---|---|
| Train in each build of a checkout | Rejected. It would add a minute to a build of 20 s |
| Let each node record its first run | Rejected. Recording slows that run, and writing the cache delays the stop |
| **Train when the distribution is built, or on request** | Chosen. `bin/build-distribution` takes about 90 s, and the caches have 130 MB |

The class path is now sorted, because the order of a wildcard differs between file systems. The first archive could not create a shard: once the jars have moved, a cached class has no code source, by which the agent found its schema scripts.
A damaged cache and a changed jar each gave a normal start. Tests run from class directories, which a cache cannot cover.

## Result

The caches were trained on `checkout`, and measured on `marketplace` without its report, after a restart of 8 shards on 8 CPUs. Three alternating runs, beside four other experiments on a 32-core host:

| Consecutive runs of a new generator | Without, ops/s | With | Ratio of medians |
|---|---|---|--:|
| 5 s | 736; 810; 1,115 | 581; 1,327; 1,561 | 1.64 |
| 5 s | 1,381; 1,564; 1,792 | 1,844; 2,399; 2,737 | 1.53 |
| 10 s | 3,442; 3,473; 4,118 | 3,914; 3,763; 4,924 | 1.13 |
| 10 s | 6,246; 4,988; 6,716 | 5,078; 5,891; 6,599 | 0.94 |

The first `up` took 11 s either way.

## The backlog of a cold start

`benchmarks/slow-machine cold-start` restarts 8 agents and 3 proxies on 12 CPUs, and offers half of the warm ceiling at once. The target is a backlog of at most 5 s, and no request over 1 s.
**It is missed.** One run each, on a shared host whose load differed, so the rows cannot be ranked:

| Build | Host's load average | Offered ops/s | Backlog | Highest p99 of a second |
|---|--:|--:|--:|--:|
| 32eb72d9, without caches | | | 34 s | 8.9 s |
| c59aa665, with caches | About 25 | 19,400 | 17 s | 5.0 s |
| 8bab7978, with the two changes below | About 65 | 15,200 | 25 s | 8.2 s |

CPUs in use by thread at c59aa665, at 15,000 ops/s:

| Seconds | C2 | C1 | Event loops | Proxies' planner threads | PostgreSQL |
|---|--:|--:|--:|--:|--:|
| 0 to 1 | 2.1 | 1.6 | 1.9 | 2.9 | 0.5 |
| 2 to 4 | 2.9 | 1.7 | 3.2 | | 1.0 |
| 6 to 10 | 4.0 | 0.9 | 3.1 | | 1.3 |
| 14 to 16 | 3.4 | 0.2 | 2.7 | | 1.6 |

The compilers of the eleven JVMs take over a third of the CPUs for the whole time, and the cache of JDK 25 holds no compiled code. In the first seconds, an agent's loop needs about
six times the CPU time per operation that it needs at 15 s. The shared page cache also sends eight times its usual shard queries. Two further causes were removed; neither gain was measured by itself:

- Each of a proxy's thousand sessions planned the same six statements, and almost nothing completed in the first second. Now four sessions plan a text, and the others wait for the first result, for at most 500 ms.
- The training had one agent, so the shared page cache and its leases were not in the cache. Linking lambdas took 8% of a cold agent's loop, and loading classes 5%. It now adds a shard on a fourth agent halfway.

JVM options were tried at 19,000 ops/s, one run each: a nice increment of 8 or 19 for C2, C1 alone, `AOTCompileEagerly`, `SkipTier2IfPossible`, lower C1 thresholds, and no replay of the profiles.
Every run was still over 11 s behind after 19 s. The results followed the host's steal time, which fell from run to run, and not the options, so none was adopted.
With C1 alone the rate also stayed low, and PostgreSQL used about 1 ms per operation. That suggests that statements leave their batches after timeouts on cold backends, which was not examined.
