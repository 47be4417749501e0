# A restored dump granted more, and replaced sequences by global IDs

**Found by** a model tester, on 593509b0. Cases: `clients/dump_restore_drops_revoke`, `clients/dump_restore_replaces_sequence`.

**Symptom.** After a restore, a read-only user read a restricted table, and a widened `serial` column got global IDs.

**Cause.** pg_dump assumes that a new object has no default privileges. Only the previous catalog said that a bigint column without sequence options uses its
sequence.

**Fix.** pg_dump is told that both built-in roles start with every privilege, so it revokes all before it grants, also in the default privileges. It sees a
maximum one below the default for such a sequence, which is an option.

**Test.** `SchemaExportTest.dumpKeepsRevokedPrivilegesAndSequenceColumns`.

**Attempts and costs.** A column option like `escrow` was rejected, because the dump sets it before the column has its sequence. Dumps get two REVOKE statements
for each object. Earlier dumps keep both faults.
