# A replayed change has another table OID

`StreamFaultTest` failed in one of three full runs. A transaction that the consumer received again after a reconnection differed from its first delivery, but only in the table's OID.
The test removes the shard with bucket 0, which [gives new connections other OIDs](../../docs/clients.md). It now ignores the OID in replays from that step on, and only there.

**That cause is not proven.** The replayed transaction was one of the first, and a reconnection was possible five seconds before the removal began. If the replay came then, a proxy reported another shard's OID, and the product has a bug.
The test still fails in that case, and its message now says so. A first change ignored OIDs in all replays, which a review rejected as weaker.
