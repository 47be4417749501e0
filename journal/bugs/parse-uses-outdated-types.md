# A statement that was parsed after ALTER COLUMN TYPE got the former parameter types

**Found by** a model tester (`new_statement_uses_old_parameter_types`, `waiting_statement_uses_old_parameter_types`).

**Symptom.** After a column had changed from `date` to `timestamp`, an INSERT stored midnight. From `int` to `text`, `007` became `7`. A driver that kept the statement went on rounding `float8` values to `real`,
and asyncpg's binary COPY stored an integer's bytes as a `real`.

**Cause.** The plan cache answers a Parse without a shard, also when the proxy has missed a change or the change holds the table's lock. The execution then found the new catalog, and planned again with the
inferred types as if the client had declared them. PostgreSQL keeps them too, but its Parse waits for the lock and is never outdated.

**Fix.** A statement's types are final only once its session has executed something under the same catalog (`CatalogConfirmations`). Until then, a new plan infers them again.
If one changes that the client has asked for, or has sent a binary value for, the statement gets `cached plan must not change result type`, after which drivers prepare it again.
A binary COPY checks the query that was described just before it in the same way.

**Rejected.** A description by a shard at each Parse. Drivers that parse every statement in a round trip of its own would pay one more, and would wait for a silent shard that their statement does not need.

**Cost.** A statement that was prepared just before such a change, with no execution in its session in between, gets the new types or that error. PostgreSQL would keep the old types.

**Regression.** A model tester found that a PREPARE command before such a change then failed on every EXECUTE, and no driver repeats that command. It now asks a shard whether its catalog is current,
which costs one round trip if a type is inferred, and keeps its types as in PostgreSQL (`prepareCommandHasTheTypesOfItsOwnTime`).

**Second regression.** A model tester found errors beside lossless changes: pgjdbc's batches and asyncpg's transactions are not repeated by their drivers.
`TypeChanges` now lists the changes that a client's encoding survives. Text is read as the new type, and a binary integer keeps its former type.
A binary timestamp still gets the error, because a driver can drop the zone when it encodes for `timestamp`. A failed first execution, or unrelated DDL before the session's next statement,
left a statement unconfirmed for good. A new search path counted as a changed type, and any COPY with the word "binary" as a binary COPY into the described table.

**Incomplete fix.** A model tester found that any statement confirmed a Parse, although it had not waited for the change's lock. asyncpg's lookup of an enum type was enough (`statement_prepared_during_alter`).
A type lookup now confirms nothing. After a statement on other tables, a shard describes the waiting statements in the background, without a lock wait. That costs one request for each such statement.
The PREPARE command waits for the lock, at the cost of a second round trip. A first version then asked any shard for its catalog, which could be one that had not committed yet. Rejected: confirmation only by a statement on the same tables, after which a pool's rarely used statements would fail days later.
A binary COPY whose query was described during the lock still gets `40001` or `0A000`, until its driver describes the query again.

**Damage.** Nothing records it. It affects the values written during or just after a change of their column's type, and later ones of a connection that prepared its statement then.

**Test.** `InferredTypeTest`.
