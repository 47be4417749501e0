# A REPEATABLE READ lookup missed the transaction's own row

Found by a model tester. Case: `concurrency/repeatable_read_lookup_misses_own_insert`.

**Symptom.** After another client had deleted a global key and the transaction had inserted it under another shard key, a lookup found one of the two rows, and a list lookup got `XX000`.

**Cause.** The snapshot has two versions of the claim, and the code expected one.

**Fix.** A list lookup uses the shard keys of all versions, and a single lookup goes to all shards. So does a later step of a READ COMMITTED statement that finds no claim, since no shard
would report the commit that has removed it. That second change comes from reading the code, and has no test of its own.

**Test.** `TransactionStateTest.repeatableReadLookupFindsBothRowsOfReusedKey`.
