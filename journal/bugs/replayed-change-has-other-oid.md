# A replayed change has another table OID

`StreamFaultTest` failed in one of three full runs. A transaction that the consumer received again after a reconnection differed from its first delivery, but only in the table's OID.

## Cause

The test removes the shard with bucket 0, which [gives new connections other OIDs](../../docs/clients.md). That first seemed not to explain it: the replayed transaction was one of the first, and the slot was free five seconds before the removal began.

But the consumer reconnected much later. The JDBC driver's `readPending` does not report the end of the input, so the driver notices a killed proxy only when its second status update fails, after 20 s.
A traced run showed the kill at 39.27 s and `Broken pipe` at 59.44 s. In the failed run, the kill was at 20.7 s, the last removal ended at 39.2 s, and the cluster stopped at 41.7 s, a second after those 20 s.
So the replay followed the move. With 100 extra OIDs on shard-0, a replay before its removal was identical, and one after it failed with the same message.

## Options

| Option | Result |
|---|---|
| Give a table one relation ID for the life of a slot | Not built. After the move, it would differ from `pg_class.oid` on the same connection, and in PostgreSQL the two are equal |
| Ignore the OIDs of all replays (e863c9b0), or of those from the removal on (40e047c9) | Rejected as weaker |
| Compare each delivered OID with the catalog of the home shard | Chosen |

`HomeShardHistory` reads the owner of bucket 0 and its OIDs directly from the shards. Each change, replayed or not, must have the OID of a shard that has owned bucket 0 since its connection was opened.
Connections with the same home shard therefore still have equal OIDs. The check failed for both injected defects: the next home shard's OID before the move, and the former one's after it.
