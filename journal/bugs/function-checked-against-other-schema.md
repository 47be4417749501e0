# A table of another schema made a function unusable

Found by a model fixer, when test classes that shared a cluster failed in one order.

**Symptom.** Once `staging.orders` existed, a function that used `orders` got `0A000`. If it was a trigger, creating that table was refused.

**Cause.** A caller chooses the search path, so the body was checked against every schema, and the worst result counted.

**Fix.** If that result is unusable, `SchemaExclusions` leaves out the schemas that cause it, and the catalog lists their tables. A statement that can reach the function gets `0A000` only while its search path selects one of them.

**Limit.** The planner does not see the path of a function with `SET search_path`, nor that of a deferred trigger at COMMIT. Schemas that those could select are still checked.

**Test.** `equal-names.sql`.
