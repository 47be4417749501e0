# The commit protocol

## Problem

A transaction can write several shards, and the proxy that coordinates it has no disk and can
disappear at any step. Only class 08 may mean "outcome unknown".

## Options

These were compared by reasoning; only the chosen one was built.

| Where the decision lives | Verdict |
|---|---|
| A log on the proxy | No other machine can recover it. ShardingSphere's XA also serializes on that log: 687 transfers/s in the earlier baseline study |
| ZooKeeper | Puts a quorum write on the request path |
| `pg_xact_status` of the decision shard's transaction, named in the prepared name | Needs no row and no garbage collection, and was the first choice. It is wrong: if that shard crashes before the transaction ID reaches its WAL, the ID is assigned again, and another transaction's commit then commits the prepared parts |
| **A row that commits with one participant's writes** | Chosen. That shard needs no PREPARE, so a two-shard transfer takes three sequential round trips |

## Details that matter

- **A missing decision row is not proof of a rollback for the proxy.** After a lost COMMIT reply the
  proxy asks the decision shard. If the proxy was paused in between, the agents may have committed
  every part and collected the row. Trusting the answer for a limited time was considered; it would
  make "not applied" depend on a clock. The proxy trusts only COMMIT and otherwise reports 08007.
- **A shard that only locks rows is prepared like a writer.** Ending it after the decision would save
  a PREPARE, but its backend could have died earlier and released the lock unnoticed.
- **A transaction sends one request at a time to each shard.** With two first statements in flight,
  the agent could end the transaction between them, and the second would begin a new one under the
  same ID, which would then commit without the first statement's write.
- **A lost reply inside a transaction becomes 40001.** The proxy refuses to commit afterwards, so the
  outcome is known.
- **Savepoints are created on a shard when it is next used.** The first design rolled a shard that
  joined after a savepoint back completely, which would have given a REPEATABLE READ transaction a
  second snapshot.

This is now one of two protocols, and no longer waits for its third step: see [one-round-commit.md](one-round-commit.md).
Recovery by the agents and its simulation are in [commit-recovery.md](commit-recovery.md).
