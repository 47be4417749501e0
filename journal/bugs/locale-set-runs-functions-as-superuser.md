# `locale set` ran users' functions as the superuser (K17)

**Found by** the journal, and confirmed by a model tester. Case: `operator/locale_set_runs_functions_as_superuser`.
A later model tester confirmed the second symptom as `locale_set_changes_extension_owner`.

**Symptom.** A generated column's function saw the superuser. Extensions also passed to the superuser, so their owner could no longer drop them.

**Cause.** One superuser session restored the whole dump.

**Fix.** The schema is restored in runs of entries with one owner. Those of users, and their rows, go through a temporary login without superuser rights.

**Test.** `LocaleTest.addedShardTakesTheLocaleOfAClusterThatConfiguresNone`.

**Attempts and costs.** SET SESSION AUTHORIZATION was rejected, since a function can reset it. A table whose owner has revoked its own SELECT now fails the
command, which then changes nothing.
