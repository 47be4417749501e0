# An import failed on an index whose function relies on the search path

**Found by** a model tester, on 023f7ff3; also in 593509b0.

**Symptom.** `import check` passed, and `import start` failed when it built the index.

**Cause.** The schema ran under pg_dump's empty search path, and the check's tables have no rows.

**Fix.** Indexes, constraints and ANALYZE run under the cluster's default search path, as the rows do.

**Test.** `ImportSafetyTest.buildsAnIndexWhoseFunctionUsesTheSearchPath`.
