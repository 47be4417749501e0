# A server's setting could change what a function's names mean

**Found by** a model tester, as a lead.

**Symptom.** With `plpgsql.variable_conflict = use_column` on a shard, `WHERE buyer_id = buyer_id` in a function is true for all rows of that shard, although the call was routed by its argument.

**Cause.** The analysis of a function relies on PostgreSQL's error for an ambiguous name. Sessions and function bodies could not change the setting, but an attached server's
own configuration and section `postgresql` could.

**Fix.** Each agent stores `error` as the database's default, which precedes the server's files, and the configuration refuses the parameter. A check at attachment alone would miss
the servers that are already attached, and later changes.

**Test.** `ServerDefaultsTest.serverCannotResolveTheAmbiguousNamesOfAFunction`.
