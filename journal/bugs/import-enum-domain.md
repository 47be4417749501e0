# An import could not follow a table with a domain over an enum

**Found by** a model tester; also in 593509b0.

**Symptom.** With such a column in the replica identity, the first change failed with `operator does not exist`.

**Cause.** PostgreSQL has no `=` between such a domain and a literal.

**Fix.** The condition casts a domain to its base type.

**Test.** `ImportSafetyTest.followsRowsThatADomainOverAnEnumIdentifies`.
