# EXECUTE and 'today' needed the home shard

**Found by** a model tester.

**Symptom.** While only the home shard was down, a query on another shard got `53000` if it used SQL `EXECUTE`, or the parameter value `today`.

**Cause.** Both asked the home shard for the name of a built-in type.

**Fix.** Any shard answers that. The first description of a statement with a user-defined type still needs the home shard, because the client must get its OIDs.

**Test.** `StalledShardTest.clientsKeepUsingTheOtherShardWhileAShardOrItsAgentIsPaused`.
