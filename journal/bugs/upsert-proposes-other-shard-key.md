# An upsert proposed another row's shard key

Found by model testers: `answers/upsert_proposes_other_shard_key`, `concurrency/upsert_runs_trigger_with_other_shard_key`.

**Symptom.** After a conflict on a global unique key, BEFORE INSERT triggers, generated columns and CHECKs saw the existing row's shard key.

**Cause.** The proposed row takes that key, so that it meets the existing row on its shard. Only `excluded.<key>` was restored.

**Fix.** `excluded.<generated column>` is computed from the proposed key. The CHECKs that read the key are evaluated first with the proposed key, and give `23514`.
A trigger that reads the key would have to run on one shard and the conflict on another, so that gets `0A000`. So does a CHECK that fails only with the other key.

**Regression.** A model tester found that the refusals caught ordinary schemas (`upsert_refused_by_ordinary_schema`).

| Refused | Now |
|---|---|
| A trigger with `NEW IS DISTINCT FROM OLD` | OLD is null in an INSERT, so that reads no key |
| A trigger that reads a generated ID or a random uuid | It runs with the holder's key, which is as arbitrary, if it uses no table and the statement discards what it assigns |
| A CHECK on a key from a volatile default or a subquery | The check evaluates that expression, which the diverted row no longer does |

**Generated columns.** The shard still computed them with the holder's key, so an error such as a division by zero was missed, or raised wrongly. Such a row now keeps its key,
and [runs in the holder's bucket](upsert-stores-other-shard-key.md) (`freed-keys.sql`). At first that covered only a statement of one row without a subquery, on the guess that each row would need a statement of its own.
It does not: `InsertValuesOperator.divertRows` overrides the buckets of any rows of one INSERT, and subqueries in VALUES are evaluated beforehand. Only an upsert with a locking subquery in ON CONFLICT or RETURNING still replaces the key.

**Cost.** One more round trip for such a conflict, if a CHECK reads the key.

**Test.** `divided-inserts.sql`.
