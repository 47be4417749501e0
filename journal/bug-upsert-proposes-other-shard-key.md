# An upsert proposed another row's shard key

Found by model testers: `answers/upsert_proposes_other_shard_key`, `concurrency/upsert_runs_trigger_with_other_shard_key`.

**Symptom.** After a conflict on a global unique key, BEFORE INSERT triggers, generated columns and CHECKs saw the existing row's shard key.

**Cause.** The proposed row takes that key, so that it meets the existing row on its shard. Only `excluded.<key>` was restored.

**Fix.** `excluded.<generated column>` is computed from the proposed key. The CHECKs that read the key are evaluated first with the proposed key, and give `23514`.
A trigger that reads the key would have to run on one shard and the conflict on another, so that gets `0A000`. So does a CHECK that fails only with the other key.

**Cost.** One more round trip for such a conflict, if a CHECK reads the key.

**Test.** `divided-inserts.sql`.
