# A subquery in an upsert saw the statement's earlier rows

**Found by** a model tester. Case: `upsert_subquery_sees_earlier_rows`.

**Symptom.** `(SELECT max(position) FROM t)` in a later row of VALUES counted the statement's own rows, and that value was stored.

**Cause.** Whether a row conflicts with an earlier one on a global unique key is known only once that has been written, so such rows run as separate statements.

**Fix.** A later part gets `0A000`, with nothing applied, if a subquery in its rows, in WITH or in ON CONFLICT names the target table, or if that table has a trigger that writes. Evaluating each subquery beforehand was not
tried: it would cost every such upsert a round trip for each subquery, also without duplicates.

**Detection.** Only values that such a subquery computed can be wrong, in statements that repeated a global key. No query can tell them afterwards.

**Test.** `divided-inserts.sql`.
