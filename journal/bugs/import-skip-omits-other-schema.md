# `skip` omitted tables of other schemas

**Found by** a model tester, on 593509b0. Case: `operator/import_skip_omits_other_schema`.

**Symptom.** `skip: [sessions]` silently omitted `audit.sessions`. Reading the code showed the same for a table named `old sessions`.

**Cause.** A bare name was compared with the entries of every schema and type, and with the last word of their names.

**Fix.** Only pg_dump's own option omits tables. A bare name applies to other schemas only if `public` has no such object, so existing placement files keep
working.

**Test.** `ImportSafetyTest.skipsOnlyTheNamedObjects`.
