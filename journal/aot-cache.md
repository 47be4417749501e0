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

The first `up` took 11 s either way. The backlog of a cold start in an open loop was not measured.
