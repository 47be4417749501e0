# A replayed change has another table OID

`StreamFaultTest` failed in one of three full runs. A transaction that the consumer received again after a reconnection differed from its first delivery, but only in the table's OID.
The test removes the shard with bucket 0, which [gives new connections other OIDs](../../docs/clients.md), and every connection sends its own Relation messages.

So the test was wrong. It failed only if an unconfirmed transaction from before that move was sent again afterwards. It now compares everything except the OID.
