# Tests that fail by chance

## Problem

About every second run of the whole suite failed, each time in another test. The suite has no retries, because a retry would also hide a rare fault of the product.
Repeating a 23-minute run finds too few such tests. So its parts ran on oversubscribed CPUs, in varying order, and the tests were read for assumptions about order and time.

## Tests of single modules

| Test | Cause | Evidence | Fix |
|---|---|---|---|
| `AsynchronousCommitTest` | It awaited a row's waiters in the order of their requests. A sweep every 250 ms sends waiters that cannot be probed on to PostgreSQL, once the head has waited for 50 ms. PostgreSQL grants an updated row in no fixed order | 13 of 40 rounds were out of order under load | Each waiter commits when it gets the lock. Of two waiters, the one that gets it first is the committer |
| `RpcTest.readsNoRequestWhileItsRepliesQueue` | Product. A server whose replies queue reads no heartbeats, and counts a decrease of its pending bytes instead. Netty lowers that total only at the end of a buffer, so a client that needed 3 s for one 64 MB frame was disconnected | One failure under load; `CoalescingWriterTest` fails without the fix | The pending bytes exclude the written part of a buffer |
| `DrainTest` | `Drain.cancel` only queues a task, and the event loop reads ready sockets first, so the next statement could still be refused. Proxies retry that, but the test's client does not | One failure under load. In a loop, 301 of 3,000 reads were refused, and none after the fix | It waits for that task |

The property tests have fixed seeds, except `LedgerTest`, which passed 40,000 tries. With random seeds, the page simulations passed two to four runs each.
Two tests fail for other seeds, without a fault of the product: `LexerTest` does not expect PostgreSQL's `22025` for an invalid Unicode escape, and one load in `PlacementPlannerTest` is less uneven than its precondition requires.

## Recent cluster tests

| Test | Cause | Evidence | Fix |
|---|---|---|---|
| `StreamFaultTest` | The consumer notices its proxy's crash after 20 s, and by then bucket 0 can have moved to a shard with other OIDs | [Traced and forced](bugs/replayed-change-has-other-oid.md) | Each OID is compared with the home shard's catalog |
| `ChangeStreamTest.hidesTheDeletionOfAMovesCopiesUnderANewPrimaryKey` | It took any lock waiter for the cleanup, but the creation of the move's slot also waits for each open write transaction | Failed with such a transaction on the source, and passes with it now | It waits for a waiter on the locked table |
| `SlowShardTest.writeDoesNotStartAfterItsStatementTimeout`, and any test that sends a request right after `pauseNode` | SIGSTOP goes to a JVM's main thread, and the other threads keep running until that one is scheduled | One failure, in which the write of a paused agent succeeded. On overloaded CPUs, a small JVM answered 49 of 400 requests after `kill` had returned, and none once its state was `T` | `pauseNode` waits for that state |

Overload alone failed none of 40 classes. Both failures of `SlowShardTest` came when the runs also stopped a random JVM or PostgreSQL server for 80 to 500 ms every few seconds. These remain:

- `SlowShardTest.copyIsNotRejected` failed once with `53000`. Its 160 healthy reads took so long that the agent's pause reached the RPC timeout, which is 2.3 to 3 s. In a full run, that pause lasts 1.0 s, of which 0.6 s are sleeps.
  The product is right, and fewer reads would change a fault test's workload.
- The live consumer of `StreamFaultTest` can miss the other faults while it has not noticed its proxy's crash. It then reads them afterwards, like the second consumer.

Two suspicions were wrong. `OrderWriters` got no wrong answer from its retries across 14 crashes of a proxy, and `EmptyPartTest` met no remaining lock or late decision in 80 repetitions.

## Older cluster tests, timed tests and the harness

| Test | Cause | Evidence | Fix |
|---|---|---|---|
| Any test that crashes a shard or restores a copied disk | Product. `postmaster.pid` and the socket's lock file keep the lost server's PID, and PostgreSQL refuses to start while any process of its account has that PID. With 32,768 PIDs, a busy test host reuses each one about every 95 s. A reboot of a host with several shards is the likelier case in production | Found by reading, and not seen by chance. `SupervisorTest.startsAShardWhoseLockFilesHaveThePidOfAnotherServer` forces it, and fails without the fix | The launcher deletes a lock file whose PID has another working directory |
| `OpenTransactionMoveTest` | It took any lock waiter for the blocked copy. The creation of the slot also waits for each open write transaction of the source, such as the cleanup of the previous move. The test then began its transaction early, the slot waited for that too, and the test waited for the move | Forced with an open transaction on the source: `25P03` after 60 s, and no failure with the fix | It waits for a lock waiter on the target |
| `ReferenceLockTest.triggerOfAnActionReadsOneStateOnAllCopies` | Product. A repeated write locked the tables of its actions on the first shard first, while another write's action locks them on the home shard first. With the home bucket on another shard they deadlocked about once a second, and a statement's fifth deadlock is its error | One failure with the home bucket moved. After the fix, that placement had no deadlock. `repeatedWriteLocksNoOtherTableWhileItWaitsForItsTarget` fails without it | The repeated write locks its target first, which every other write of that table holds throughout. It therefore blocks the target's writers too. Writes of different targets can still deadlock |
| `PagingTest.deepPageTransfersFarFewerRowsThanTheNaivePlan`, and the previous row | `DifferentialTest` left up to 13 buckets of its JVM's shared cluster on other shards, the home bucket after 12 to 15 moves. The number of its moves and the classes that follow it in that JVM vary. The page takes 1,496 rows with equal bucket counts, and its limit is 1,500 | All classes of the shared cluster ran with those buckets on random shards. The page then took 1,848 rows | `DifferentialTest` has its own cluster. The other classes move their buckets back |
| `OpenDifferencesTest` | `SessionTest` left `public.visits`, which made the table name in a later class's deferred trigger ambiguous | All classes of the shared cluster ran in one JVM, in alphabetical and in reverse order | `SessionTest` drops it |
| Six cases of `WriteStepIsolationTest` after `ExternalClientTest` | Product. The exported copy of a held cut is taken at timestamp 1, so it seemed older than every placement change of the epoch. After a change of a table that was later altered or dropped, each statement that reads after a write or lock got `40001` at its first conflict | The same run, and a bisection to pgbench's `SET (shard_key)`. The wrong guesses were the moved home bucket and a restarted runtime | A cut has at least the commits up to the shard's timestamp at its reservation. `readAfterLockIgnoresAnEarlierPlacementChange` checks it |

A shuffled class order on several JVMs found none of the four failures that depend on earlier classes. One JVM with all classes of the shared cluster, in two opposite orders, covers every pair.
Random pauses of up to 300 ms in proxies, agents and the ID server failed nothing in 42 classes.

Two failures have no fix:

- `AdoptionTest` got one `40001` during `restart`, at about six times the usual load. The statement failed 3.0 s after the new agent had started, which is the heartbeat timeout, and that agent needed 10 s instead of 1.4 s to serve.
- `CrossShardQueryTest.correlatedSubqueryReadsOnlyTheFirstRowsOfEachKey` once counted 22 rows instead of 18, with moved buckets and under load. That equals one more reply of one shard, and the count includes rejected attempts. 462 further executions, with DDL and pauses, all counted 18, so the cause is unknown.
