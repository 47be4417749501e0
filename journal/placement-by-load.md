# Placement by load

## Problem

With equal bucket counts and the benchmark's Zipf keys, the busiest of 64 shards has 1.7 times the mean load, and a slow machine limits the
cluster. Growth by count does not help: the hot buckets stay, and the mean falls.

## Measuring load

Agents already counted statements for each bucket. Scatters are left out, because they cost each shard the same wherever the buckets are. Reads and writes
count alike, which is wrong for a bucket that only takes writes.

| Where the rate is averaged | Verdict |
|---|---|
| In the agent | A restart forgets it, and after a move the old and new owner both report a part |
| In every controller, from the counters, with a decay of 60 s | Chosen. A bucket keeps its history through both |

## Measuring capacity

These were compared by reasoning.

| Signal | Verdict |
|---|---|
| Time per statement | A busier shard has larger batches and looks faster. A new shard has no figure |
| Statements per unit of host CPU | The same, and the mix differs between shards |
| CPUs of the host per shard, times the speed of a fixed 2 ms query | Chosen. It also works on an empty shard. It does not see a slow disk |

The samples of a host are pooled, so one host's shards are exactly equal unless one is 2.5 times slower or faster. Hosts count as equal within 20%.
On an overloaded host, a plan once moved four of six equal hot buckets between two equal shards, probably because preemption had split their probes into two groups. Four fifths of a shard's samples must now differ from its host's median.

## Planning

Moving only the hottest buckets to a new shard takes the fewest moves, but leaves the data where it is, and the result is lost as soon as other keys get hot.
A new shard therefore takes its share by count, and the load chooses which buckets. Further moves go from any shard above 1.1 times its bound, until it is at 1.03.
The bound is the mean, or the shard's heaviest bucket alone.

Computed with 500,000 keys at Zipf 0.8 (`PlacementPlannerTest`). The last column is the busiest shard over the mean.

| Plan | Moves | Pairs of shards | Load |
|---|--:|--:|--:|
| 64 shards, by count | | | 1.70 |
| `rebalance` by load | 39 | | 1.08 |
| Growth to 72 by count | 112 | 64 | 1.81 |
| Growth to 72 by load | 142 | 97 | 1.10 |

The first version still made moves in the second half of 20 rounds with 5% noise on each bucket. The guess is that a target had ended just below the threshold, so a shard that a plan
loads is now relieved to 1.03 too, which cost two more moves in the growth above. The test now requires that no bucket moves twice in those rounds, because one late correction is no oscillation.

A plan may use 60% of a volume's free space. The first version probed shards in turn, so a new shard had no figure yet when its plan was made, and no limit. It now probes at activation.

## Warming a target

A new shard met its first traffic with no statistics, no backend of the application's role, and empty catalog caches. Before the cutover, the source now analyzes the
enlarged tables there, and sends the roles, settings and recent statements of its own backends. The target opens the missing ones in turn, and prepares and plans
those statements. The planning uses an unnamed statement: plans for NULL parameters are so cheap that they would keep PostgreSQL from choosing the generic plan.
The checksum's scan has already loaded the pages and set their hint bits.

Replaying sampled reads would also warm the agent's compiled code, but needs their parameters and an exception from the ownership check. It was not built.

## Why a plan emptied a shard

[At full size](full-size-with-timestamps.md#the-second-run), `rebalance` moved one bucket to a fast machine, and all 16 of that machine's buckets away. That is the right plan for a bucket that fills a shard, but this one did not.
It placed the busiest listing: its new owner's agent then had the most page requests. Each cached page and change counted as a statement, which by `benchmarks/simulate-limits` gives that bucket over twice a mean shard's load.

Its first machine was 52% busy and its agent 22%, against 41 and 14% elsewhere. So a page or change costs about a tenth of a statement on the host, and a quarter in the agent. It now counts as a quarter.
The machine that ended with this bucket alone was the least busy of the 64, at 21% against 30%, apart from one that lost two thirds of its time.

## Slow machines

`PlacementPlannerTest` has 64 machines, five of them at 40% speed, and ten samples of Zipf keys. The source scans its tables twice for each target, however few buckets it sends, so pairs cost more than buckets.

| Choice of the target | Highest load before | After | Moves | Pairs from the slow machines |
|---|--:|--:|--:|--:|
| The least loaded | 2.4 to 3.1 | 1.07 to 1.12 | 65 to 78 | 38 to 41 |
| An earlier target of the source, up to a load of 1.03; seven samples | | The same | 64 to 70 | 15 to 20 |
| **The same, up to the mean** | | The same | 66 to 76 | 19 to 28 |

One sample ends at 1.24 instead, with a single bucket on a shard. About 40 moves leave the slow machines, which end at 0.89 to 1.01; the others even out hot buckets.
The second row left the targets of a cluster of four shards 10% apart.

The probe's median underrates stolen time. Machines that lost 63, 53, 48 and 45% gave up 9, 6, 8 and 2 buckets, and one that lost 28% gained two. A mean would see more of it, and was not tried.
