# A replayed change has another table OID

`StreamFaultTest` failed in one of three full runs. A transaction that the consumer received again after a reconnection differed from its first delivery, but only in the table's OID. **This is open, and the test is unchanged.**

The test removes the shard with bucket 0, which [gives new connections other OIDs](../../docs/clients.md), so the test may be wrong. But the replayed transaction was one of the first, and a reconnection was possible five seconds before the removal began.
If the replay came then, a proxy reported another shard's OID, and the product has a bug.

Reviews rejected two changes of the test as weaker: one ignored OIDs in all replays, and the other in all replays from the removal on. A strict version would ignore them only if a move of bucket 0 lies between the openings of the two connections.
