# Reads at a timestamp: constructed snapshots

## Problem

A cut holds the commits of all its shards until the slowest has answered ([isolation](isolation.md)). With [commit timestamps](commit-timestamps.md), each shard could
instead show exactly the commits up to one timestamp. But PostgreSQL's snapshots are prefixes of its own commit order, and that is not timestamp order: a prepared part
commits late with a low timestamp, and independent commits overtake each other.

## Options

| Option | Verdict |
|---|---|
| Export real snapshots at a future timestamp, or at fixed epochs | A shard must hold later commits until another machine has decided its prepared parts. That is a cut again |
| Keep a ring of real snapshots | Their prefixes rarely agree across shards under load |
| Build the file of `SET TRANSACTION SNAPSHOT` from the agent's own list of transactions | Exact in a prototype. But a file that omits a running transaction makes a plain SELECT mark its rows as aborted, for good |
| Take a real snapshot, and add the later commits to its running transactions | Chosen. A fault in the bookkeeping gives a wrong answer, but damages nothing |

A prototype of the last had 19,700 exact reads beside 42,973 commits. With faults injected into its bookkeeping, 10,567 of 13,476 reads were wrong, and VACUUM and `amcheck` found no damage.
Four defects still destroyed a row: an xmin above a listed ID, a raised xmax, a snapshot of another server, and one from a transaction that has an ID.
`SnapshotFile` excludes each: it takes nothing but additional IDs, derives xmin, and checks the backend's process ID and its lack of a transaction ID in the query that takes the snapshot.

## Decisions

- **Only commits on the read's rows count,** by tables, buckets and key, as for fences. The read waits for fewer commits, and the file lists fewer. It can list only as many as the server can run transactions.
- **IDs arrive with the reply to COMMIT,** from the bookkeeping statement. After its real snapshot, a read therefore waits for the later commits that are already in flight, which is one flush. Learning IDs earlier would cost every transaction an exchange.
- **A holder must not have seen a hidden commit.** For VACUUM it is enough that its xmin is lower, which PostgreSQL checks. But an older transaction can keep that xmin low in a holder that began after the hidden commit.
  CREATE INDEX CONCURRENTLY might not wait for such a holder, and would omit the rows that the hidden commit has replaced. This is reasoned, not observed. For the same reason, a holder outlasts its readers.
- **The server writes the file, with `COPY TO`.** In the prototype that took 380 µs, against 50 µs for a direct write. It needs no access to the data directory, so it also suits attached servers, and no event loop touches a disk. Names are reused, since SQL cannot delete a file.
- **The horizon is checked again at the reply.** DDL or the end of a move's cleanup can overtake a read that waits for a lock.
- **Holders exist only while there are such reads,** because any open snapshot keeps some updates from being HOT. The first read of a busy table after 10 s without one can be refused.

## Tests

`CommitTimestampTest` reads whole shards and single buckets at timestamps up to 200 ms old, beside eight contending writers with savepoints and escrow, `VACUUM FREEZE`, four killed nodes, a join and two moves.
It compares every row with the version that the WAL's timestamps give, and ends with `amcheck`. A run on PostgreSQL 15.18 checked 7,307 reads, all exact. It also passes on 16.14 and 18.6. All three have the older layout. The self-test chose that on 17.10 too, and the newer one on 15.20.

| Outcome since the agents' last restarts | Reads |
|---|--:|
| From a batch | 2,584 |
| From a constructed snapshot | 1,378 |
| Overtaken in a batch, and repeated | 41 |
| Refused: unresolved parts | 66 |
| Refused: below the horizon | 41 |
| Refused: no snapshot | 1 |

[REPEATABLE READ at a timestamp](repeatable-read-at-a-timestamp.md) has the tests of an ID wraparound and of CREATE INDEX CONCURRENTLY, and the cost for a hot row. Reads with the newer layout are not tested on a real server.
