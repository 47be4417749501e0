# Loading and index builds in bulk

## Problem

One generator loaded 627,000 orders a second into 32 shards, indexes and VACUUM included, and 38,000 with a global index and a global unique key. It could not share the work, and its
checks needed 12 bytes for each loaded order. Both builds passed every row through one process: claims through the proxy as JSON, and entries through an outbox, one shard after another.
COPY with a global key and INSERT … SELECT became INSERT … VALUES with 16,000 parameters, which the proxy and each shard parsed and planned.

## Checks without an index of the orders

| Option | Verdict |
|---|---|
| Index a sample of the keys | Not built. Most pages would go unchecked, and each generator would still compute a billion keys at its start |
| Split each key's count recursively over time | Not built. Finding an order's buyer, which every lookup needs, would take many random draws |
| **Rotate by an irrational angle, and give each key an arc** | Chosen. By the three-gap theorem a key's next order takes constant time, and the first a Euclidean algorithm |

A page's expected rows take 2 µs at a billion orders, in a heap of 256 MB. A plain rotation would never give a merchant two orders with one timestamp, so orders are shuffled in windows of 64.
The price is regularity: a key has nearly exactly its expected number of orders, spread evenly over time. The updates that a run records were in dense chunks, which would have reached 8 GB, and are now in hash tables.

The steps of a shared load are explicit. Letting one host create the tables while the others wait was rejected, since with `--replace` they cannot tell old tables from new.

## Builds

A `BulkTransfer` has two stages of [an exchange](exchange.md). The second is a write, and returns only repeated keys.

- A shard's partitions divide the digests by their leading bytes, so it inserts its claims in ascending order. Partitions by bucket would have swept the B-tree once for each task.
- A digest has one task, which finds duplicates while it sorts. The old path then visits only those keys, and so produces the same errors and handles the same concurrent changes.
- Entries get version 0 and never overwrite, so the feed wins in either order. A sweep could remove a tombstone before the bulk entry arrives, so only ready indexes are swept.
  A concurrent build commits each task, because the feed would wait for its locks.
- Rounds divide the *output*, and each scans the whole table. Ranges of pages would scan it once, but an UPDATE that the trigger ignores can move a row into a finished range.
- Dropping the primary key and building it afterwards was not tried. It should be faster still, but the feed needs that key, and so does deleting a duplicate from a published table.

The profile of the shards is flat. The largest items are the digest, which goes through SHA-256 and hexadecimal text, and the size check of an entry.

## COPY and INSERT … SELECT

The proxy computes the digests, and inserts the claims with ON CONFLICT DO NOTHING before the rows, as an INSERT does. If the count is right, no key had a claim. Otherwise the batch takes
the old path, which treats the new claims like any without a row. That needs no RETURNING and no second set of rules.

INSERT … SELECT sends one array for each column. Binary COPY was rejected because it has no assignment casts, which the rollup needs for `numeric` into `bigint`.

The feed transferred 1,024 records at a time and then waited for a slot and a flush on every shard, so with 64 shards a statement had 16 entries. A backlog now gets up to 16 reads in a transfer.

## Measurements

`benchmarks/bulk-load --shards 16 --connections 16 --orders 12000000 --indexed-orders 1500000 --up-argument=--proxies=4`, three alternating runs on an otherwise idle 32-core host with one agent.
Both builds have the new generator. The times include the client's start, about 1 s for a load, and the JVMs' compilation. The CPU times are medians, in µs per row.

| Thousand rows a second | f093d8ab | badb13db | Proxy | Agent | Shards |
|---|---|---|--:|--:|--:|
| Plain COPY | 1,025; 1,260; 1,283 | 1,360; 1,326; 1,321 | 2.8 to 2.7 | 1.2 to 1.1 | 7.3 to 6.7 |
| Global index | 87; 90; 88 | 466; 498; 459 | 1.8 to 0.8 | 12.8 to 6.6 | 32.6 to 11.2 |
| The same, concurrently | 107; 102; 107 | 482; 508; 508 | 0.9 to 0.6 | 9.0 to 2.1 | 31.9 to 14.4 |
| Global unique key | 108; 108; 108 | 918; 876; 924 | 4.3 to 0.3 | 3.9 to 1.2 | 24.3 to 8.9 |
| The same, concurrently | 120; 121; 122 | 981; 1,024; 971 | 3.3 to 0.3 | 3.4 to 0.8 | 21.0 to 9.1 |
| COPY into a table with both | 75; 82; 82 | 195; 203; 208 | 93.7 to 9.3 | 15.5 to 5.7 | 95.2 to 59.4 |
| The same, until the outboxes are empty | 54; 58; 58 | 117; 117; 125 | 94.7 to 9.8 | 23.4 to 14.2 | 117.2 to 80.8 |
| INSERT … SELECT of 800,000 rows from a table | 59; 66; 57 | 1,051; 1,008; 982 | 16.2 to 1.2 | 4.4 to 0.7 | 7.9 to 2.0 |

The plain path changed only in the size of one buffer, so its difference is probably noise. One PostgreSQL took 5.8 µs for each row of the same COPY, from 16 streams, and reached 430,000 rows a second.
With 6.7 µs in the shards, 2.7 in the proxies and 1.1 in the agent, the cluster is at 1.8 times that roofline. The generator takes 1.9 µs. The proxy's profile is flat: finding separators 22%, copying buffers about 20%.
It was not optimized further, because 3 million rows a second need only 8 proxy cores. That PostgreSQL ran the INSERT … SELECT at 1.1 to 1.3 million rows a second.

**Half of the plain rate is missed.** Rows, local indexes and VACUUM take 1.4 µs of wall time per order. The two global builds replace one local index and add 3.2 µs, which leaves about a third of the rate (calculated from loads of different sizes).
COPY into a table with both reaches a tenth. It maintains four local indexes, runs a PL/pgSQL trigger, and writes and deletes an outbox record besides the claim and the entry.
Those shares, and the gain of the larger transfers by themselves, were not measured apart. Nothing was measured on separate machines, or with 64 shards.

### Loads of equal size

`benchmarks/bulk-load whole select --orders 2000000 --shards 4 --connections 4` at commit 0ad31baa, one run on a host at a load of 70 to 100. Rows, indexes and VACUUM reached 249,000 rows a second with local indexes, and 109,000 with a global index and key:
44%, at 7.6 and 21.6 µs in the shards. The size check of an entry now encodes it only if its texts are long; that gain was not timed by itself. The plain INSERT … SELECT of 800,000 rows took 0.8 s, and the rollup 2.6 s.

COPY into a table that already has both was not changed. It inserts into seven B-trees instead of one, so half of the plain rate is out of its reach (estimated).

## Not built

- A COPY that stores entries directly. They would need locks or a cross-shard protocol beside the feed, which the outbox exists to avoid.
- An INSERT … SELECT that stays in the agents. All rows pass through one proxy.
- Arrays for ON CONFLICT, RETURNING and user-defined types.
- The later passes of a concurrent unique build still go through the proxy.
- One merchant's entries are in one partition, and a slice of 128 MB reads all of it. That is quadratic for the largest merchants that are not split.
