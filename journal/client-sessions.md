# Client sessions on shared backends

## Problem

An agent batches statements of many clients on a few backends. Drivers expect a backend of their own, with
settings, prepared statements, cursors and advisory locks, and with everything before a Sync in one
transaction. Public bug reports of other poolers show roles, time zones and cancellations reaching the
wrong client. The choices below were reasoned, not measured against each other.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where settings live | In the proxy, as immutable values that commit and roll back. Each request names its settings | Pinning a backend after SET: pgjdbc sends SET at every login |
| Who validates a value | A shard, with the answer cached per process. A value equal to the default is dropped, so more sessions share a batch | Reimplementing PostgreSQL's parameter table |
| Whether an Execute is autocommit | Wait for the next message. Sync means autocommit; anything else opens a transaction | Always opening one: writes would pin a backend and never share a commit. Always autocommit: a failed driver batch would be half applied |
| When Describe of a portal is answered | After the following Execute has its first rows | At once: after DDL on another proxy, a fresh `SELECT *` would fail once |
| Session-level advisory locks | One transaction-level lock each, in a transaction of its own | The real functions: a forgotten lock would stay on a pooled backend |
| Cancel requests behind a load balancer | The process ID carries the proxy's index, and the request is forwarded | Ignoring unknown IDs: driver timeouts would do nothing |

Waiting for the next message cannot deadlock, because the protocol promises no reply before Flush or Sync.

## What was wrong at first

Comparing reply transcripts with plain PostgreSQL found most of these. The Hibernate, psql, pgbench, Python
and Node.js tests passed with all but the first still present.

- A simple query got no ReadyForQuery.
- The deferred Describe put NoData after CopyInResponse. Only statements with rows defer it now.
- EXECUTE passed arguments as text, so `2.6` for a `bigint` failed. They are cast first. An explicit cast
  accepts a few arguments that PostgreSQL's assignment cast rejects.
- An advisory lock's transaction kept the snapshot of its SELECT, so CREATE INDEX CONCURRENTLY under that
  lock never finished. Dropping the snapshot at the first 500 ms check was not enough: a build that has seen
  it waits for the whole transaction. It is now dropped before the call returns.
- `UPDATE pg_settings` was accepted for `synchronous_commit`. The shards now revoke that, and the functions
  that run SQL text.

## Differences found by use

| Fault | Root | Fix, and what was rejected |
|---|---|---|
| A client that died during `COPY (DELETE …) TO STDOUT` had its delete committed | Closing a result commits its own transaction, because drivers read one row of `INSERT … RETURNING` and then send Sync. A disconnect closed it the same way, also for a plain `DELETE … RETURNING` | A cancelled statement's transaction rolls back. COPY of a query runs in a block that commits once the socket has taken the rows. An `abort` method on every result wrapper would have touched a dozen classes |
| `INSERT …; COMMIT; SELEC 1` committed | Statements were parsed one at a time | Our parser is more lenient than PostgreSQL's and skips most DDL, so it cannot decide. A Parse message with several statements fails only after all are parsed, which gives the exact grammar in one round trip. It is skipped when our parser accepts all and no COMMIT precedes a statement |
| VACUUM failed before Close or Flush | Any message but Sync opened a block | PostgreSQL lets such a statement start a pipeline and commits it at once. The first DDL statement runs again outside the block if it refuses one. A list of such statements would have repeated the DDL engine's knowledge |
| Binary arrays and composites had each shard's type OIDs | OIDs differ as soon as one shard stores a TOAST value | The proxy overwrites them from the home shard's type layouts, which needs no knowledge of a row's shard. Equal OIDs on all shards would need binary upgrade mode. Parameters need nothing: PostgreSQL ignores user OIDs in them |
| `default_transaction_isolation` in the configuration reached the shards, not the sessions | The proxy had fixed defaults | Parameters that the proxy holds are applied like login options and kept out of `postgresql.conf`, where `statement_timeout` would also have cancelled moves |
| DEFERRABLE and `tcp_*` were accepted and ignored | | Passed to the shard, and set on the socket |

## Not done

Statements of one pipeline run one after another. Running them concurrently would need their errors and
locks to appear in order.
