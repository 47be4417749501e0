# An imported user still writes after its access is lowered (open)

**Found by** a model tester, on 9c1a6f2f. Script: `imported_user_writes_after_demotion`.

**Symptom.** After `access` changed from `application` to `read_only`, the user could still write the imported tables. `REVOKE INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA … FROM` that user ends it.

**Cause.** An import copies the source's grants to each user's own role, and the access level is only a membership. As in PostgreSQL, a role's own grants outlast that.

No fix was built, since each design breaks something else:

| Design | Objection |
|---|---|
| The level is an upper bound | A `read_only` user with a GRANT on one table is the only way to have a narrow writer, and the manual allows it |
| The import grants writes to `kiloshard_application` | Every later user could write what the source granted to one |
| The import grants writes to a second role for each user | `REVOKE … FROM` the user would silently have no effect |
| Each agent revokes them when it sees the level change | A joining shard replays the GRANT, and never sees the change |

**Test.** `ImportSafetyTest.importedUserCannotWriteAfterItsDemotion`, expected to fail.
