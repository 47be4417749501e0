# `locale set` failed with internal TLS, under root

**Found by** a model tester, on 023f7ff3.

**Symptom.** `pg_dump` or `pg_restore` could not read the CA file, in two of three conversions. No shard was changed.

**Cause.** Each tool's launch replaced the shared file, and changed its owner only after the rename. `pg_rewind` and `pg_basebackup` had the same race.

**Fix.** The temporary file gets its owner before the rename.

**Test.** `PrivateFileTest`.
