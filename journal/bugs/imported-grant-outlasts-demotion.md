# An imported user still wrote after its access was lowered

**Found by** a model tester, on 9c1a6f2f. Script: `imported_user_writes_after_demotion`.

**Symptom.** After `access` changed from `application` to `read_only`, the user could still write the imported tables.

**Cause.** An import copied the source's grants to each user's own role, and the access level is only a membership. As in PostgreSQL, a role's own grants outlast that.

**Fix.** The import grants write privileges to a second role for each user, `kiloshard_writer_NAME`. Each agent makes the user a member only while its `access` is `application`, so a promotion
brings them back and a joining shard agrees. A REVOKE from the user would miss them, so the proxy adds that role to its grantees, also in the DDL log. It does so only while the role holds a privilege.

An explicit GRANT to a user still outlasts a demotion. That is PostgreSQL's rule and the documented one of 593509b0, and a `read_only` user with a GRANT on one table is the only way to have a narrow writer.

**Tests.** `ImportSafetyTest.importedUserCannotWriteAfterItsDemotion` and `revokeFromAUserRemovesItsImportedWritePrivileges`.

**Costs.** One more role for each user, which `\dp` and dumps show. Each REVOKE runs one more query on one shard.

| Rejected design | Objection |
|---|---|
| The level is an upper bound | It ends the narrow writers |
| The import grants writes to `kiloshard_application` | Every later user could write what the source granted to one |
| Each agent revokes them when it sees the level change | A joining shard replays the GRANT, and never sees the change |
