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
