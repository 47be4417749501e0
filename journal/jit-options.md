# The compiler's options and priority

## Trap limits

Profiles of warm agents and proxies had `Unsafe_AllocateInstance` below every capturing lambda. With its callers it took 6.5% of an agent's loop and 9.6%
of a proxy's. The cause was `-XX:PerMethodTrapLimit=0`, adopted to [avoid recompilation](move-throttle.md#recompilation). It also disables intrinsics.

| Options | ns to create a lambda in a loop, one run each |
|---|--:|
| Defaults | 1.2 to 4.7 |
| `PerMethodTrapLimit=0` | 46 to 58 |
| `PerBytecodeTrapLimit=0` | 3.0 to 7.8, but an untried branch still deoptimizes |
| `-C1ProfileBranches` | 8.8, and the same |

No option stopped only the pruning of branches, so the trap limits are removed. The agent keeps its inlining limits. The price is more recompilation at the first
move or fault, which was not measured again.

## Other options, side by side

Four agents of one cluster had different options, rotated over three runs at 35,000 operations a second. CPU time of the event loop after 30 s, against the agent with the defaults:

| Options | Loop | Verdict |
|---|--:|---|
| The first release's trap limits | 1.05 to 1.09 | Stay removed |
| The JVM's own inlining limits | 0.93 to 0.94 | The other threads use twice the CPU time for the first 40 s |
| Generational Shenandoah with huge pages | 0.93 to 1.02 | Its own threads use the gain |

A profile with 11% of all samples in a C2 thread suggested repeated recompilation in the agent. That was a wrong guess: the thread belonged to no node of the cluster. The agent's own profile is flat.
Its Java code needs about 40% more time than the first release's, for three loops instead of two, fences and Protocol Buffers, which were not timed apart. A cold cluster reached its full rate after about 14 s instead of 6.

## A cold process on a small host

A new cluster of four shards on 2 CPUs never caught up with 4,000 operations a second. The proxies used 474 µs per operation and the agent 270, against
about 60 each when warm. Their optimizing compilers compete with the requests that make them compile.

One run each on a busy machine, with the load generator on other CPUs:

| Nice increment of the C2 threads | Largest delay | Delay after 16 s | Closed loop after 12 s, ops/s |
|--:|--:|--:|--:|
| 0 | 8.2 s | 8.2 s | 3,332 |
| 5 | 5.3 s | 3.8 s | 6,331 |
| **8** | 4.3 s | None | |
| 10 | 3.5 s | None, from 11 s on | 4,227 |

An unprivileged process cannot restore the priority, and a host that stays saturated then compiles slowly. Hosts with 8 CPUs or more therefore keep the normal one.
A nice value does not help under a CPU quota, and the first seconds remain slow. A cache of compiled code or profiles from a training run would address both; it was not tried.
