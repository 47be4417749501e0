# The change stream

## Problem

A subscriber that followed the shards directly had 66,620 of 100,000 rows after one `shard add`, without an error. Stock clients need one publisher, with whole transactions in one order.

## Where the changes wait

| Option | Judgement |
|---|---|
| A PostgreSQL slot on each shard for each consumer, merged in the proxy | No storage of our own. But 16 consumers decode each WAL 16 times and exhaust `max_replication_slots`, each table synchronization waits for the open transactions of all shards, a stalled consumer retains all WAL and catalog rows, and every slot needs a copy on every standby. A removed shard takes its WAL with it |
| Triggers that write an outbox | Survives failover by itself. It puts a second row and its vacuum into every write, on the client's path |
| One decoder for each shard, writing files beside the agent | The cheapest writes. It needs its own replication, crash recovery and handover at failover |
| One decoder for each shard, writing 256 KB chunks into a table of that shard | Chosen. Standbys replicate the log, and a chunk commits atomically with the decoder's position. The price is that the changes pass through the WAL and the decoder a second time |

Consumers' slots are then a position and a lease in one ZooKeeper record. A table in bucket 0 would have put them into backups, where a restored position is wrong, and the agents would have to poll it.

## Order

The agent already can wait for all commits up to a timestamp, for reads. It then commits that timestamp as a message, so in the WAL it follows all of them. That commit also waits for the standbys, which is
why nothing appears that a failover can lose. The commit path is unchanged, and needs no list of participants: parts with one timestamp are one transaction.

After a restart, the decoder drops what the log has by timestamp, not by LSN. It resumes only at a watermark before which every decoded timestamp is stored, because a prepared part's timestamp is in an earlier transaction.

| Question | Rejected | Chosen |
|---|---|---|
| Hiding moves | A marker in each of their transactions. It misses a reference table's cascade into a move's copies, and the deletions in a client's DDL | Transactions without a timestamp are dropped, and so are rows of buckets that the shard does not own at that point of its WAL |
| Publications | Looking them up when the consumer reads. A lagging consumer would silently miss the changes of a table that was renamed since | Each catalog change logs their definitions |
| Reference tables | Only the first member logs them. A transaction can outlast a change of the members | Every shard logs them, and the merger keeps one copy |
| `shard remove` | Waiting for the consumers | The shard hands its log to the home shard |
| Order between the parts of a transaction | Statement numbers in the WAL: exact, but one more message in each statement of every transaction. Deletes first: wrong when a loop deletes and inserts three or more primary keys | Each part keeps its order. An insert waits for another part's delete of its primary key. Other unique keys lack their old values, and remain a known issue |

## Failover

A promoted standby has the log, but must decode the last moments itself, and no SQL creates a slot at a past position. PostgreSQL 16 and later create a slot on the standby. Version 15 loads one only at its start, so the launcher copies the
primary's file, and the first slot restarts each standby. A permanent slot would avoid that restart, but makes every cluster decode.

The copy includes the WAL segments that precede a new standby's base backup, and `pg_logical/snapshots`. By `snapbuild.c`, a slot without the snapshot at its restart position builds a new one and skips the commits until then, without an error.

`hot_standby_feedback` is the documented way to protect a standby's slot. It also reports the standby's `xmin` only every 10 s, which would delay the pruning of hot rows. The primary's slot follows the standbys' by one round instead.

## Measurements

Commit 39ea69cd, `benchmarks/change-stream --warm-up 22 --short-warm-up 2 --duration 9 with without backlog without rows`: 64 shards, 2 million orders, 32 cores shared with the generator and the consumer.
The physical host was oversubscribed: the virtual CPUs waited 482 s in the second run and 100 s in the third, and the JVMs were still warming up. The first run ended in its load or warm-up with exit code 1.
The script did not print that report, so the cause is unknown; it now does.

| Phase, in order | Second run | Third run | Target |
|---|--:|--:|--:|
| Main job with a consumer, operations/s | 50,512 | 80,453 | |
| Its lag, p50 and p99 in ms | 216, 518 | 154, 413 | p99 under 500 |
| Main job without a slot | 76,182 | 50,425 | |
| Main job with a stalled consumer | 63,745 | 92,754 | |
| Reading that backlog, changes/s | 249,571 | 372,140 | 120,000 |
| Main job without a slot | 87,445 | 109,757 | |
| Inserts of 50 rows, offered at 150,000 rows/s: changes/s received | 138,674 | 144,259 | 120,000 |
| Their lag, p50 and p99 in ms | 97, 648 | 87, 422 | |

The rate is met, and the lag in one run of two. **The cost misses its target of 10%:** a slot took 15 to 27% off the rate, against the neighbouring phases without one. One phase without a slot, at 50,425, is an outlier and left out of that range.

With 16 shards at a fixed 20,000 operations/s, of about 240 µs for each operation, PostgreSQL's decoding took 18 to 22, and the log's statements 5. Half of the decoding is in the kernel: the WAL sender wakes for each flush, and sends
each message with its own system call, over TCP. About a tenth was a keepalive after each flush, which the agent now suppresses by reporting a high written position; that gain was not measured by itself.
Not tried: a Unix socket for decoding, one commit for a chunk and the next watermark, serving the newest chunks from the agent's memory, and a longer interval.

## Tests

`StreamSimulationTest` runs the sequencer and the merger over 300 seeds, and fails without each of six rules. Its first run found that two transactions with one timestamp, committed in
opposite orders on two shards, made each part's insert wait for the other's delete. Shards now sort such transactions by their IDs. Its second run found that the hash of a primary key was the 10-bit bucket, so that unrelated keys blocked each other.

A row of 38 MB stalled the stream, because the JSON of control calls limits a string to 20 MB. A large row now spans several chunks, which also bounds each call and each stored value.

Without the copy of the earlier WAL, the failover test did not get an error but a stream that waited forever: the promoted node had the slot, and each decoding session failed. A missing segment or catalog row now ends the log, and so fails its readers.

Debezium closes its connection and starts again within milliseconds. It found the slot still leased, and waited 10 s. A start, an advance and a drop now wait up to a second for the release.

## Changes that were lost without an error

A review of the recorder's assumptions found four, each of which now has a test.

| Assumption | Counterexample | Fix | Rejected |
|---|---|---|---|
| A Relation message has the name in the last logged definitions | `ALTER SCHEMA RENAME` locks no table. An open transaction was decoded under the old name, which `pgoutput` then kept for later ones too | The definitions have the shard's OIDs | |
| A DELETE has the routing ID | A primary key with the shard key, beside a unique identity column. A publication by buckets missed the DELETE | The key column is the one in the primary key | |
| The logged definitions fit the replica identity | `ADD PRIMARY KEY` deletes a move's copies under the new identity, before it logs them. The stream deleted rows that existed | A DELETE without the key column is a copy's | |
| Each shard has all of a transaction's reference rows | A leaving shard had only those before the change of members | A removal locks the reference tables, as a join does | Switching to another shard's copy in the merger: a statement's rows have no common order, and the log has no statement boundaries |

## The stock clients under faults

`StockClientFaultTest`, which is tagged `long`, runs a subscription, Debezium and `pg_recvlogical` at once, through a failover, a killed proxy and `shard add`. In its first run, each received every version of every row.
