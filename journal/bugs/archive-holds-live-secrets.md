# An archive held the live cluster's superuser password and TLS key

**Found by** a model tester, by reading the code.

**Symptom.** Whoever could read an archive could log in to the running shards as their superuser, although the archive deliberately omits the cluster secret.

**Cause.** `pg_basebackup` copies the whole data directory, with `replication.pgpass` and `server.key`.

**Fix.** The controller deletes both before it publishes a base backup, and a restore does not verify them. They still exist while the backup is being copied. A restore by 593509b0 rejects such a base backup as incomplete.

**Test.** `ArchivedSecretsTest`. An assertion in `BackupTest` passed without the fix, since a primary that gains its first standby has no password file yet.

A later model tester read that a cancelled base backup kept those files. A failed or cancelled one is now deleted, which the same test checks. That of a killed controller stays until the next one starts in its chain.
