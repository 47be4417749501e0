# Commit timestamps

## Problem

Reads that hold no commit, a change stream and standby reads all need one order of the commits of all shards. Only cross-shard transactions had a timestamp, only in memory,
and after a restart it was "unknown", which made cuts give up. Four classes each assembled their own commit, so each would have needed the same new steps.

## When to issue it

A commit's timestamp must exceed those of all commits that it has read or waited for. A batch used to send its statements and its commit in one exchange.

| Option | Result |
|---|---|
| When the batch is sent | Wrong: a statement can read a commit that gets a higher timestamp meanwhile |
| When its reply arrives, corrected by WAL positions | Free (−0.3% ±5 in a prototype), but a crash loses it, a change stream cannot replay it, and the reply wait cannot overlap the flush |
| In a second exchange, inside BEGIN and COMMIT | −4.8% ±4 in that prototype, with a separate statement for the message |
| The same in the implicit transaction: Flush ends the first exchange, and Sync the second. The message shares the mark's statement | Chosen. It adds no statement |
| One batch's commit in one packet with the next batch's statements | Not built. The commit would wait for the next pacing slot, or for those statements' results |

Escrow groups had their timestamps before their UPDATEs. A group is now one transaction for cuts too, with the union of its members' rows. Separate members in one
group could deadlock with a cut that holds one and awaits another. Deferred checks of a schema change used to run inside its COMMIT on one shard, and now precede the timestamp.

## Where it is stored

| Fact | Location | Rejected |
|---|---|---|
| A commit's timestamp | A transactional logical message | A row for each commit, which nothing in recovery needs |
| A proposal | The prepared transaction's name, at no cost | The footprint's advisory locks, which are best effort |
| A decision | The decision row, and a message before COMMIT PREPARED | |
| A bound for the next epoch | A sequence that one reserved backend raises 250 ms ahead, without a flush of its own | `setval` in the commits themselves: concurrent ones can lower it, and a read-only transaction cannot call it |

The ceiling costs a busy shard five small exchanges a second, off the commits' path. The first write after 250 ms without one waits for such an exchange.
Parts that the third release left prepared commit at timestamp 1, so no code handles an unknown timestamp any more.

## Cost

A comparison of whole builds failed: on an oversubscribed host, one commit gave between 3,100 and 10,000 operations a second. So commit 8fd9679b switches the variant every 500 ms
inside one running cluster, in random order (`benchmarks/time-slices` there). It counts the statements that the agent completes. The cluster has 8 shards on 8 CPUs, shared with the generator, and 300,000 orders.
The baseline is one exchange with the old mark. Transactions log their message in all variants, so its cost for them is not included. Intervals are 95%.

Three runs of 30 rounds on an otherwise idle 32-core host, with the three loads side by side on their own CPUs. Each figure is within ±2.4 to ±5.1 points.

| Load | Baseline, statements/s | Second exchange | And reads answered before the commit |
|---|--:|--:|--:|
| Standard mix, 256 connections | 30,200 to 35,600 | −1.9%, −5.8%, −3.8% | +3.3%, +4.8%, +5.5% |
| Standard mix, 64 connections | 21,300 to 26,200 | +0.1%, +0.7%, 0.0% | +1.4%, −1.4%, +0.4% |
| INSERT, 8 connections | 3,000 to 3,500 | −4.9%, −6.4%, −5.9% | −5.1%, −6.6%, −4.7% |

The standard mix loses 3.8% ±2.5 on average, against a target of at most 5%. At a load average of 70, one more run gave −3.3% ±4.6 and +3.6% ±3.9. The escrow group's second exchange is not measured.

A batch's reads precede its writes, so their results now arrive before the flush. Answering them then is the last column, and more than repays the second exchange. Reads share a batch with writes only while a busy host
paces its batches, so only the first load gains. That variant is now [in use](statement-cost.md#changes).

## The two commit protocols

The same method, forcing each protocol for every transfer, at a load average of 100 to 180:

| Load | Rounds | Decision shard, commits/s | One round |
|---|--:|--:|--:|
| 1 connection | 48 | 83 | +28% ±10 |
| 8 connections | 48 | 367 | +3.7% ±5.6 |
| 64 connections | 78 | 1,368 | −0.5% ±4.8 |
| 64 connections, Zipf-distributed accounts | 49 | 931 | +0.4% ±9.3 |

Both stay. One round wins where latency counts. A decision shard is needed for escrow groups, for releasing a hot row before the flush, and above 8 shards.
Its advantage on a busy host ([one-round-commit](one-round-commit.md)) did not show here, so the hint `HOST_BUSY` is the next candidate for removal.

## Tests, and a wrong one

The commit simulation checks that all parts have one timestamp, above every commit that they may have read. Each epoch has no clock, or one that is up to a second wrong, and a crash loses an unflushed ceiling.
It reports a violation when each of five rules is broken. `CommitTimestampTest` decodes the real WAL.

Its failover case first passed with the ceiling disabled, even without a clock. It waited for the new primary with a query of all shards, whose cut told the shards each other's timestamps.
With a query of one row, the new primary continues at 3 and the test fails.
