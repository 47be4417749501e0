# A statement saw a later commit and missed an earlier one (K3)

**Found by** the manual, and confirmed by a model tester. Case: `concurrency/known_k3_later_commit_seen_alone`.

**Symptom.** One client writes shard A and then shard B. A READ COMMITTED query of both showed only the second write: 30 of 6,012 reads in the case.

**Cause.** Shards take their snapshots at different times. Validation counted only commits that span shards or steps, and a statement's cut let the others pass.

## Fix

A statement misses only commits that were acknowledged after its start. A commit that follows such an acknowledgement therefore *began* after that start too.
So each reply has the age of the newest commit that it can have seen, measured from the commit's arrival at the agent.

| Step | Rule |
|---|---|
| Relevant commits | Those on the call's tables and buckets (`CommitHistory`), without the writes that are queued or in the read's own batch. For one listing, only those that change it (`CommitStarts`) |
| Cached rows | A listing keeps the newest start among its queries and applied rows. An agent that has the whole page compares it with the page's arrival, without the network's delay |
| Check again | If one reply is too new, `CommitOrderCheck` asks the other shards whether their rows have had a commit. A page is read again instead, since that is usually one message |
| Cut | Every statement's cut holds new commits on its tables, from its reservation to its snapshot |

The new fields are optional. While an agent or a proxy of 593509b0 is involved, its statements are validated as before.

**Tests.** `InterleavingTest.statementSeesNoLaterCommitWithoutTheEarlierOne`, and `queryShowsNoCommitWithoutTheEarlierOnes` in `PageCacheTest` and `SharedPageCacheTest`.
The earlier test wrote one row directly on a shard, which no agent can observe. A covering index has no case, since its page queries no shard that a lock could stop.
The cases with two steps on one table passed before the fix too.

## Cost

`bench run` with 8 shards on 32 cores, 300,000 orders and 256 connections in a closed loop; three alternating runs of 6 s each. No run had an error or a wrong answer.
The host's other tenants disturbed the runs with the shared cache, and the low runs of `checkout`. Cuts are counted over 15 s, with the warm-up.

| Variant | Thousand ops/s before | After | Page p99 before, ms | After | Cuts |
|---|---|---|---|---|---|
| Standard | 46, 66, 63 | 62, 67, 59 | 14, 10, 7 | 9, 8, 9 | 6, 8, 42 |
| `checkout` | 28, 34, 33 | 14, 31, 31 | 20, 14, 13 | 80, 20, 20 | 64, 91, 93 |
| `long-tail` | 38, 42, 43 | 44, 44, 43 | 49, 34, 16 | 32, 27, 37 | 268, 230, 278 |
| Standard, shared cache | 33, 43, 66 | 61, 28, 68 | 29, 16, 10 | 10, 28, 10 | 12, 13, 12 |
| `checkout`, shared cache | 12, 12, 14 | 20, 10, 30 | 177, 46, 192 | 30, 679, 29 | 35, 501, 182 |
| `marketplace`, shared cache | 19, 10, 22 | 17, 16, 22 | 37, 50, 30 | 72, 88, 63 | 338, 421, 478 |

Any other query of all buckets of a table with steady writes now reads a cut, such as an aggregate or a joined page. One execution in 33 tries the current state first, and so runs twice.

## Attempts

- **One instant for all shards**, the first design. It counts every commit that overlaps the read, and a merchant with thousands of orders a second always has one. It was not built.
- **`holdsAllCommits` for every cut.** A held cut then waits for the commits in progress, including those that another cut holds, so two cuts could wait for each other. `ordersAllCommits` waits for none.
- **A test with readers beside a fast writer** passed without the fix for 15 of 16 queries. The tests instead stop the query on one shard, at a lock that the writes do not need.
- **Holding commits for as long as the statement needs.** A model tester found that a slow UPDATE beside steady INSERTs then never ended, and that the INSERTs got `53300`. A hold for the order alone now ends after 250 ms,
  and a slower statement of several steps ran again without the check: `InterleavingTest.writeAfterASlowReadEndsBesideSteadyInserts`.

## Slow statements that write, or follow a write

Neither a write nor a read of the transaction's own rows can import a snapshot. Their cut held commits, so the order check was dropped in three cases.

| Case | Fix |
|---|---|
| The steps take over 250 ms | `AnchoredReads` holds no commit between steps. The first step on a table that had commits in an earlier attempt takes a cut, which is exported if that step can read it. Each step that cannot use the cut must have had no commit on its rows since the attempt began |
| An UPDATE or DELETE among those steps has had such a commit | `TargetRowCheck` compares the primary keys, or else the row versions, that it selects in the exported cut and after the write. Its rows stay locked, so equal sets show that it changed exactly the cut's rows |
| Both fail | The cut holds commits for the whole statement, as it does against a partly visible transaction. A statement of over 5 s runs without the order check instead |
| A single step takes its snapshot after the agent's 250 ms, as behind a table lock | The agent reports the commits that it has let pass, and the proxy repeats the step |
| An attempt gave up its cut to wait for a row | Its later steps are checked like any other |

**Tests.** In `InterleavingTest`: `slowStatementAfterAWriteSeesNoLaterCommitWithoutTheEarlierOne`, `slowReadOfAWrittenTableSeesNoLaterCommitWithoutTheEarlierOne` and `repeatedWriteBehindATableLockSeesCommitsInOrder`.
`WriteStepIsolationTest.slowStatementSeesSteadyCommitsInOrder` reaches the hold.

**Cost.** Such a statement runs up to five times instead of twice. If commits keep changing the rows of two of its steps, the writers of its tables wait for one attempt, for up to 5 s.
A row check scans the write's rows twice more.

**Regression.** The row check first compared row versions. A model tester's rollup of over 5 s then got `40001` beside updates of its target rows, which PostgreSQL follows (`WriteStepIsolationTest.writeAfterAVerySlowReadEndsWhileItsRowsChange`).
By its key, a row that is deleted and inserted again during the read counts as updated, so the write changes it where PostgreSQL skips it.

**Rejected.** Holding commits at once, which would stop all orders for `UPDATE totals SET n = (SELECT count(*) FROM orders)`. Comparing row counts instead, which an insert and a delete keep equal.

## Limits

A statement of over 5 s can still see a later commit alone, if commits keep changing the rows that one step reads, and also which rows another step selects, or that step cannot have a row check.
Returning `40001` there was tried, and undone: it failed a rollup beside steady INSERTs after 13 executions. An exact write would have to be restricted to the keys that the cut selects, which means passing them all through the proxy.
`WriteStepIsolationTest.verySlowStatementSeesSteadyCommitsInOrder` is expected to fail.

Two commits that overlap in time have no order, so two readers can each see a different one alone. REPEATABLE READ has the same limit.
