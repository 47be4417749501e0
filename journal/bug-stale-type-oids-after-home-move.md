# Clients decoded the wrong types after bucket 0 had moved

**Found by** a model tester, on 593509b0. Cases: `growth/stale_type_oids_after_home_move`.

**Symptom.** A new connection decoded one composite type as another.

**Cause.** The plan cache kept descriptions with the former home shard's OIDs, while `pg_type` came from the new one.

**Fix.** The cache's key includes the home shard. `KnownOids` records under which home shard a connection has looked up OIDs, and under which it was sent
those of user-defined types. It closes the connection before the two can be mixed. A statement counts as a lookup if it names `pg_type` or a relative, returns
an `oid`, or declares a user-defined parameter type.

**Test.** `UserExpressionMoveTest.connectionsUseTheTypeOidsOfOneHomeShard`, `closesOnlyTheConnectionsThatCouldMisreadATypeOid`.

**Attempts and costs.** The first fix covered only binary results. Invalidating all plans was rejected, because open prepared statements would then fail or resolve
their parameter types wrongly. Closing every connection that uses such a type was rejected, because most only read enums as text. Describing a session's
statements on its first home shard does not help when that shard is removed, which is the usual reason for the move.

No fix exists for an application that keeps OIDs beyond a connection: the number is all that it sends, and PostgreSQL lets a type's OID be chosen only in
binary upgrade mode. A dump and restore of one PostgreSQL has the same effect.
