# Clients decoded the wrong types after bucket 0 had moved

**Found by** a model tester, on 593509b0. Cases: `growth/stale_type_oids_after_home_move`.

**Symptom.** A new connection decoded one composite type as another.

**Cause.** The plan cache kept descriptions with the former home shard's OIDs, while `pg_type` came from the new one.

**Fix.** The cache's key includes the home shard. A connection that has used such types under the former one is closed with `57P01` before it reads one in
binary format. **Still open:** a connection that sends a type's OID with a parameter, or that chooses a text decoder by OID, keeps the old numbers.

**Test.** `UserExpressionMoveTest.connectionsUseTheTypeOidsOfOneHomeShard`; `openConnectionKeepsItsTypeOids` is expected to fail.

**Attempts and costs.** Invalidating all plans was rejected, because open prepared statements would then fail or resolve their parameter types wrongly. A
complete fix needs OIDs that belong to the cluster, in every system relation.
