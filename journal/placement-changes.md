# Placement changes

## Problem

Only an empty table could change its placement. The copy that the error's hint suggested failed with `23514`, and with `keep_ids` it ran at 13,300 rows a second and missed the writes made meanwhile.

## Options

The alternatives were compared by reasoning, not built.

| Question | Chosen | Alternatives, and why not |
|---|---|---|
| Where the new rows wait | Copies in the schema `kiloshard`, which the catalog does not know | In the table itself, hidden by a filter as in a move: a unique index would see two versions of a row whose shard stays, and every statement would need a filter on two keys. A catalog table that is filled through the proxies, as in the import: each row costs a cross-shard claim, and the change stream and the DDL log would need exceptions |
| How they replace the old rows | The two tables exchange their files in `pg_class`, as at the end of a rewrite | Renaming the copy: views, foreign keys, privileges, comments, publications, sequences and functions on the row type follow the old OID, and each kind would have to be created again under the lock |
| How the catalog changes | The table gets empty files, runs the existing statement for an empty table, and then gets the filled ones | A second path through `SchemaChanger` that skips its row checks and claim fills would drift from the first |
| Finding changes | Logical decoding, by the moves' `SnapshotFollower` | A trigger adds a write to each client's write, and ends batching. Scanning for `xmin`, as a concurrent global key does, finds no deleted row and ends with a full scan under the lock |
| Applying them | Delete the changed keys on all shards, and read them again from all shards | Repeating statements needs the old row's new shard, which a primary key does not give, and an order between the shards' streams |
| Who copies | The controller | The agents would spread the network traffic, but need a distributed barrier for each catch-up. This is the next step if one controller's link becomes the limit |
| After a crash | Start again | A permanent slot needs a copy on every standby and a durable position for each shard. The price is high for a copy of hours |
| Indexes | Exist from the start | Building them afterwards is faster for a table beyond memory, but cannot be throttled, and the slot retains WAL meanwhile |

## Why it is exact

A round takes a new snapshot on each source, and learns the keys that changed up to it. After the round, the copies have the union of what each snapshot sees in its scanned pages, as in
[a move's chunks](chunked-moves.md). The snapshots are no consistent state, so a key or a unique value can appear twice. The copies' indexes are therefore not unique, which is only a flag in the catalog, and
claims are a multiset: each deleted row removes one. The last round runs under a lock on all shards, so its snapshots are a consistent state, in which the old table has enforced every constraint.

The checksums of both sides are corrected at each round. That needs conditions that share no row, so the changed keys are grouped by their hash. A copied row counts only on the shard of its new bucket. Claims have no checksum; a claim that
cannot be found for deletion fails the job.

| Hazard | Guard |
|---|---|
| The controller stalls while writes are held | The proxy owns the transaction, and ends it unless the last changes are copied within 1 s of the first held write |
| The controller copies from or to a replaced primary | The last round stores the lock's ID on each shard, and the cutover checks it inside its transaction |
| DDL or a move that did not wait | The cutover derives the plan again under the catalog lock, and each shard compares a digest of the table's files and layout |
| A cancellation, or a second leader, races with the cutover | An error is recorded first, then the copies are dropped, which waits for a cutover's locks, and then the catalog decides the outcome |
| An older snapshot reads the new files, which hold an unfinished copy for it | Each agent remembers the changed tables, and refuses such a snapshot for those tables only. Keeping the old files readable would need two placements in the planner |

## Measurements

`benchmarks/placement-change`, 4 shards, 2 million rows, no throttle. Each figure is one run on a 32-core host at a load of 40 to 75, so only the CPU times are comparable.

| Rows a second for each shard | Unsharded to sharded | To a key with claims | Back |
|---|--:|--:|--:|
| The moves' publication of all tables, one writer for each shard | 24,897 | 19,310 | 39,146 |
| A publication of the table alone, and a second writer for claims | 30,499 | 43,574 | 7,311 |
| The same again | 34,749 | 20,358 | 36,319 |
| CPU of the shards in that run, µs for each row | 12.5 | 21.1 | 10.0 |

The run with 7,311 also had an update of 2,517 ms, while its cutover took 635 ms and its checksums 10 times as long as usual; the cause was not found. The slowest update of the 12 other changes took 575 ms.
The gain of the second row is within the noise. It stays because the first would send every write of the cluster, and every copied row again, to the controller.

**The target of 100,000 rows a second for each shard is missed here.** It would take 1.0 to 2.1 cores of each shard. The copy was 69 to 86% of the time, the checksums 8 to 21%, and the cutover under 2%. What stands in the way, by reading the code:
a source does not read while its rows are written, an unsharded table has one reader, and the controller runs with the C1 compiler only. On 64 shards, each COPY would have only about 60 rows.

The main job at 2,000 operations a second had a p99 of 18.0 ms before a throttled change of 400,000 rows, 11.1 ms during it and 14.5 ms after it, in the median second. The host's noise exceeds any effect.

`bin/verify --duration 120` with `FAULTS=kill,pause,switchover,placement` and standbys checked 665,439 operations under 44 faults, 10 switchovers and 35 placement changes, and found no violation.

## Wrong guesses

- The cutover waited forever for a "long transaction" on a table with a trigger. It was its own: reading the schema prints the trigger, which keeps a lock on the table.
- A cursor was expected to delay the cutover. A small result is read whole at DECLARE, and holds no lock.
- Changes were first selected by the table's name. A schema that is renamed and renamed back would have hidden the writes in between, so they are selected by OID.
