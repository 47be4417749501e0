# An import called the overloads of the source's clients

**Found by** a review of the fixes of K17, by a model.

**Symptom.** A function such as `public.hashtext(varchar)`, or an `=` on `varchar`, ran with the privileges of the import's user on the source, often a
superuser.

**Cause.** Every source connection had `public` in its search path, and JDBC's `varchar` parameters match such overloads better than the built-in ones.
Extension schemas could also sort before `pg_catalog`.

**Fix.** Only the connections that read rows keep `public`. Their statements qualify each name that does not match exactly, and the list of changed keys uses
the equality operator of the base type's default operator class.

**Test.** `ImportSafetyTest.callsNoOverloadOfTheSourcesClients`.

**Attempts and costs.** The first version also ran the import's DDL without `public`, which broke a source's audit trigger. A model tester found that
(`firesTheSourcesEventTriggersUnderItsSearchPath`). Removing `public` everywhere fails on a common schema: the planner inlines the SQL function of an expression index, whose body names
another function without a schema. The test has that case. The planner also folds constants in index expressions as the reading user, which only the table's
owner can exploit. `SET ROLE` is no barrier, since a function can reset it, and refusing superusers would break documented use. The manual says to connect as
the owner.
