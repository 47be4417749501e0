# Bottlenecks on many machines

`docs/scale.md` has the set-up and the results. Every figure here is one run.

## 1. A scatter runs at the pace of the slowest machine

The first run on 64 shard machines and 300 proxies gave 146,157 ops/s, with 26 timeouts on shard 0.

- **Wrong guess: shard 0 is a hot spot.** Its counters showed the same statement count as its
  neighbours'. Its VM had 26% steal time.
- **Leaving out the eight VMs with the most steal** gave 134,606 ops/s (on 40 proxy VMs instead of 48).
  Another VM became the slowest.

With one agent per shard, every agent gets every merchant page, and in a closed loop all connections end
up waiting for the slowest one. The page cache worked (7% of requests reached PostgreSQL), but it saves
queries, not messages. The slow machine was made slower: after batch timeouts it ran 78,767 statements
alone on up to 69 backends, against 44 on a healthy one. That feedback is not fixed.

The **global index** bounds a page at about 21 messages, and gave 322,995 ops/s, though on 1 million
orders instead of 8 million. Up to 32 agents it is 5 to 8% slower than the scatter. The table was
smaller because the index builds at only 35,000 rows a second on this network.

## 2. The network

The tunnel between the VMs used more CPU than all Kiloshard processes together. Timing TCP handshakes
beside the load showed a median round trip of 2 ms idle, 16 ms at 323,000 ops/s and 28 ms at 397,000.
`get_order` took 7 ms longer than that in both runs. The latency and scaling targets need a real network
before they can be confirmed or refuted.

## 3. A catalog change sends every session to shard 0

Growing to 72 shards caused 144,721 errors, all from shard 0's limit of 8,192 pending requests. Each
joining shard raises the catalog version, which empties the plan caches, and each of 18,000 sessions
then sends its own Describe to the home shard. That cause is read from the code, not from a trace.

| Option | Result |
|---|---|
| Send a Describe to a random shard while another is pending | Five catalog changes with 17,550 sessions at 195,000 ops/s: no rejection. Dropped: a RowDescription carries table OIDs, which clients look up in the home shard's catalog |
| Share one pending Describe among an event loop's sessions | Kept. The burst becomes one request per event loop and statement. It has unit tests, but its run on the machines did not start, because of a mistake in the driver script |

The first row has no control run at its lower rate. Sessions inside a transaction still send their own.

## 4. Disk reads were serial

See `disk-bound-batches.md`.

## What breaks first at ten times the target

These are reasoned from the runs, not measured.

1. **The busiest merchant.** It has a tenth of all orders, and its index entries are on one shard. One
   shard already rejected requests at 397,000 ops/s; that it was this merchant's was not checked. Its
   entries would have to be split over several buckets.
2. **1,024 buckets.** On 640 shards some would own twice as many as others.
3. **Connections.** 3,000 proxies and 640 agents make 1.9 million, with almost no shared system calls.
4. **Catalog changes.** Each is a two-phase commit on all shards, one per joining shard.
