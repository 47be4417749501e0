# A reference write needs a privilege on the whole table

**Found by** a model tester (`missing_update_privilege`). **Open.**

**Symptom.** With only `UPDATE (salary)` on a reference table, an UPDATE of that column gets `42501`. So does an INSERT with column privileges, and MERGE … DELETE without UPDATE. Nothing is applied.
Since the [fix of diverging copies](reference-copies-diverge.md), an upsert of a table with a generated primary key returns `xmax`, which needs SELECT on the whole table.

**Cause**, by reading. The proxy's own statements run under the client's role. LOCK TABLE accepts no column privilege, the other copies receive every column of an inserted row, and MERGE locks its matches first.

**Not attempted.** Those statements would have to run as the table's owner, through functions that only the proxy can call.

**Test.** `ViewPrivilegesTest.columnPrivilegeAllowsAReferenceWrite` and `columnPrivilegesAllowAReferenceUpsertWithAGeneratedKey` are expected to fail.
