# A binary value of a domain was decoded as the column's new type

**Found by** a model tester (`domain_parameter_is_reinterpreted`).

**Symptom.** After a column had changed from a domain over `bigint` to `double precision`, asyncpg's prepared INSERT stored 4.94e-322 for 100.

**Cause.** A user-defined type has another OID on each shard, so shards infer it. A new plan inferred the new type, while the client still encoded the former one.
The same happened without DDL if a Parse declared one domain for a column of another.

**Fix.** `ClientStatement` keeps the client's types apart from the plan's. If they differ for a binary value, it plans again with a cast to the client's type.
If that type has been dropped or does not fit, the statement gets `cached plan must not change result type`. Text is still read as the new type, as a model tester showed
(`textValueKeepsItsDomain`, expected to fail; no fix was tried).

**Cost.** A binary enum label gets that error once its enum has been replaced. PostgreSQL fails too, with an error after which drivers do not prepare the statement again.

**Damage.** Nothing records it. It affects binary values that a connection wrote after a change of their column's user-defined type, if it had prepared its statement before.

**Tests.** `InferredTypeTest`: `binaryValueKeepsItsDomain`, `binaryValueHasItsDeclaredDomain`, `binaryValueOfADroppedDomainIsRefused`.
