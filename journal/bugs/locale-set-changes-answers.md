# `locale set` left a global index stale, and changed xml values

**Found by** a model tester, on 593509b0. Case: `operator/locale_set_changes_answers`.

**Symptom.** A global index kept the old values of a generated column for good, and `xml` values lost their declarations.

**Cause.** pg_dump copies the entries as plain rows while the table's column is computed again. It also prints `xml` with the output function.

**Fix.** Rows are copied with the exact text that moves use. A global index with a generated column is refused by name before anything changes, like a global
unique key that can depend on the locale.

**Test.** `LocaleTest`, in its second and third step.

**Attempts and costs.** Rebuilding such an index automatically needs the proxies, which would serve stale pages until then.
The case still failed at first, because a refused command returned before the nodes served again. It now waits for them.
