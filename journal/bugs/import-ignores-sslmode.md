# `import` and `shard add --attach` ignored a request for TLS

**Found by** a model tester, as the lead that `import` cannot verify its source's certificate. A URL with `verify-ca` or `verify-full` was already refused.

**Symptom.** With `PGSSLMODE=require` or `verify-full`, `import` connected to a source without TLS. `--attach` with `?sslmode=require` did so too, unless `tls.internal` was on.

**Cause.** `import` read PGPASSWORD but replaced PGSSLMODE, even for `pg_dump`. `--attach` parsed the parameter and did not use it.

**Fix.** `import` obeys `PGSSLMODE=require` and refuses the verifying modes, unless the URL has its own `sslmode`. `--attach` refuses `sslmode=require` without `tls.internal`,
since the agents' connections would not be encrypted either. Verification would be a new feature.

**Tests.** `ImportSafetyTest.neverConnectsWithAWeakerSslMode`, `LifecycleTest.attachesOperatorsServerOnlyIfSuitable`.
