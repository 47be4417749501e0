# A binary value of a domain was decoded as the column's new type

**Found by** a model tester (`domain_parameter_is_reinterpreted`).

**Symptom.** After a column had changed from a domain over `bigint` to `double precision`, asyncpg's prepared INSERT stored 4.94e-322 for 100.

**Cause.** A user-defined type has another OID on each shard, so shards infer it. A new plan inferred the new type, while the client still encoded the former one.
The same happened without DDL if a Parse declared one domain for a column of another.

**Fix.** `ParameterTypeResolver` keeps the client's types apart from the plan's. If they differ for a value, it plans again with a cast to the client's type.
If that type has been dropped or does not fit, the statement gets `cached plan must not change result type`. The first fix covered only binary values, so the text `007` for a domain over `int` was stored unchanged
once the column was `text`, where PostgreSQL stores `7`. Text is now read as the new type only if the change may have preceded the Parse.

**Cost.** An enum label gets that error once its enum has been replaced. PostgreSQL fails too, with an error after which drivers do not prepare the statement again.

**Damage.** Nothing records it. It affects binary values that a connection wrote after a change of their column's user-defined type, if it had prepared its statement before.

**Tests.** `InferredTypeTest`: `binaryValueKeepsItsDomain`, `binaryValueHasItsDeclaredDomain`, `textValueKeepsItsDomain`, `valueOfADroppedDomainIsRefused`.
