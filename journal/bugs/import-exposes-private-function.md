# An import exposed the functions of a private schema

**Found by** a model tester.

**Symptom.** A user without USAGE on a schema got `42501` on the source. After the import, it called a SECURITY DEFINER function there and read a private table.

**Cause.** The fix of [privileges](import-drops-privileges.md) covered only routines with an explicit ACL, and every user of the cluster can use a new schema.

**Fix.** The routines of a schema that PUBLIC cannot use get EXECUTE only for the users whose roles can use it. PostgreSQL needs no USAGE to call one from a default, constraint or view,
so `check` names those uses instead of letting them fail after the cutover. The first version listed the kinds of caller, and a model tester found two more: a trigger's condition and a domain's default. It now follows `pg_depend` to every object that the user can reach.

Revoking USAGE in the cluster would be closer to the source. But the proxy writes the names of types and functions into its own statements, which would then fail.

**Test.** `ImportSafetyTest.exposesNoFunctionOfAPrivateSchema` and `checkNamesAnIndirectCallOfAPrivateFunction`.

**Further cases.** A model tester (`import_check_misses_privileges`, `import_widens_privileges`) found that `check` missed private sequences and aggregates, a view on a view, and a view whose reader may not read its tables.
A revoked aggregate without arguments became callable, because `pg_dump` labels it `name(*)`.
Tests: `checkNamesAViewThatNeedsItsOwnersPrivileges` and `grantsNoCallThatTheSourceDenies`.
