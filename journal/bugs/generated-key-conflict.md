# ON CONFLICT did not resolve a conflict on a generated global key

**Found by** a model tester, as a lead.

**Symptom.** A row that conflicted with another shard's row on a generated unique column got `0A000`. If it also had that row's value of another global key,
as a repeated INSERT has, it got `23505`. PostgreSQL skips or updates the row.

**Cause.** The proxy evaluated only the values that the statement supplies, so it learned a generated key after the write. It then checked the keys in their order.

**Fix.** For ON CONFLICT, the query that predicts the keys also computes the generated columns (`InsertText.formatKeyQuery`). Where a key stays unknown, a conflict on it
is reported before the violation of another global key.

**Limit.** `0A000` remains for a column that is generated from the shard key, the routing ID or a volatile value, and beside a BEFORE INSERT trigger. A diversion to the
holder's shard key would change the former, and the trigger can change or skip the row before PostgreSQL computes the column.

**Cost.** Such a statement reserves its claims before it writes, as with any other key.

**Test.** `unique_keys.sql`.
