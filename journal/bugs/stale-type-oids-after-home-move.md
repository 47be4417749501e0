# Clients decoded the wrong types after bucket 0 had moved

**Found by** a model tester, on 593509b0. Cases: `growth/stale_type_oids_after_home_move`.

**Symptom.** A new connection decoded one composite type as another.

**Cause.** The plan cache kept descriptions with the former home shard's OIDs, while `pg_type` came from the new one.

**Fix.** The cache's key includes the home shard. A connection that has seen or looked up an OID keeps that shard for its descriptions and for queries of system
relations (`KnownOids`). Once the shard has left the cluster, the connection is closed before it can mix old and new OIDs. A statement counts as a lookup if it
names `pg_type` or a relative, returns an `oid`, or declares a user-defined parameter type.

A query that combines system relations with user tables or functions must run on the new home shard, so it closes such a connection too. A model tester showed that
the first rule for this, any `oid` column in the result, missed some and closed connections for `tableoid`.
Another (`asyncpg_closed_after_home_move`) showed that asyncpg's type lookup closed its connection: the self-reference of a recursive WITH query counted as a user's table.
So did `pg_sequences`, which now counts only if its `last_value` can be read. An `information_schema` view still counts unless its name is qualified, since the catalog cannot tell it from a sequence.

**Test.** `UserExpressionMoveTest.connectionsUseTheTypeOidsOfOneHomeShard` and `openConnectionKeepsItsTypeOids`;
`InterruptedMembershipTest.removalOfTheHomeShardClosesOnlyTheConnectionsThatCouldMisreadAnOid`.

**Attempts and costs.** The first fix closed only readers of binary results. The second closed every connection that could be misled, at each move, and failed
`DifferentialTest`: pgjdbc looks up the type of any enum column. Invalidating all plans was rejected, because open prepared statements would then fail or resolve
their parameter types wrongly. A connection that keeps a former home shard needs it to be up, and its pipelines run one statement at a time.

**Still open.** An application that keeps OIDs beyond a connection sends only the number, and PostgreSQL lets a type's OID be chosen only in binary upgrade mode. A dump and restore of one PostgreSQL has the same effect.
`newConnectionGetsTheEarlierTypeOids` is expected to fail. That does not make a fix impossible, as this entry first claimed:

| Option | Verdict |
|---|---|
| **Move bucket 0 only on request, or when its shard is removed** | Built. Planning by load could move it in any `shard add` or `rebalance` (`PlacementPlannerTest.keepsTheHomeBucketOnItsShard`). Its shard's other buckets move instead, so it no longer reaches a faster shard by itself |
| Give new connections the former home shard too | Their queries that combine system relations with user tables or functions could never run, and a removal ends it anyway |
| Translate OIDs in the proxy | Descriptions and binary values allow that. But any expression over a system relation can compare or compute an OID, so it needs virtual system relations, which is a new feature |
