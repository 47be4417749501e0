# DDL during bucket moves

## Problem

During a move, the target has imported rows that it does not own yet, and afterwards the source has released rows that it has not
deleted yet. Both copies can be outdated, and PostgreSQL validates a new constraint against all of a table's rows.
`SchemaChangeDuringMoveTest` stops a move in each state, corrects the rows through a proxy, and runs DDL. The suspicion was a
spurious error. Reading the code for its fix found three more faults, and the test reproduced all four.

| Fault | Observed | Fix |
|---|---|---|
| Validation saw outdated rows | 10 of 10 valid statements failed, in both states | Below |
| The source's cleanup used an old catalog. After a table with another shard key took a table's name, it deleted owned rows | **15 of 26 rows were left** | Each DELETE requires the catalog version that it was written for |
| The source's snapshot keeps its table locks for the whole copy | `DROP TABLE` got 55P03 after 5 s | `SnapshotWatchdog` ends a copy that has blocked a table lock for 1 s |
| After the same rename, the import wrote into the new table, in buckets that no cleanup covers | **`count(*)` was 52 for 26 rows**, seen once the watchdog let the DDL through | Each batch checks the catalog version before it commits |

The wrong assumption behind both wrong answers was that a version check at the end of the work is enough. The cleanup and the attempt
did start again, but their statements under the old catalog had committed. Both new checks run after the statement has its table
lock, so DDL on that table cannot commit between the check and the statement's commit.

`ALTER SCHEMA RENAME` locks no table, so the target's check still passes while the source has committed the change and the target has
only prepared it. A test that stages the change stream of that interval on the source overwrote **26 of 26 rows that the target owned**.
The source therefore also checks its own version after it creates the slot, and ends the attempt when the stream reaches a catalog change.

## Options for validation

Compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Report 40001, as [reference writes](copied-row-checks.md#foreign-keys-on-the-second-copy) do | A migration that corrects rows and adds the constraint in one transaction would fail for the whole rebalance, because the target never sees uncommitted corrections |
| Cancel the imports and wait for the cleanup | The cleanup would wait for the locks of the migration's earlier statements |
| Delete the copies before every change | `ADD COLUMN` would scan a large table under an exclusive lock |
| Run the statement in a savepoint; after a row's error, delete that table's copies and run it again | Chosen. Without a move, DDL on a table, index or domain pays one more round trip |

The deletion must not reach a copy that is about to become the only one: an import whose source has released the bucket, or released
rows whose target cannot activate. The proxy therefore does not ask each shard what it lacks. It first reaches an active owner of every
bucket inside the transaction, which also prevents cutovers. If the transaction commits, its catalog version ends every import; if it
rolls back, the copies return.

`CREATE INDEX CONCURRENTLY` has no such transaction, and a plain index build also evaluates and stores the rows that its own transaction
has deleted. Their errors become 40001 on a shard with copies, a real violation included.

## Without staged timing

One run of 150 s on 3 shards moved a bucket of 100,000 rows 65 times. Meanwhile one client ran 38 rounds: it made rows invalid, corrected
them and added a CHECK or a unique index and a type conversion in one transaction, and swapped the names of two tables with different shard
keys. No statement failed, and all 1,824 concurrent counts and sums of both tables were right.
