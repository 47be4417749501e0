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
Only a Parse that returns during the change's lock, and is followed by a statement on another table before its Bind, still keeps them. That equals a Parse just before the lock (`parseWaitsForTheLockOfTheChange`, expected to fail).

**Regression.** A model tester found that a PREPARE command before such a change then failed on every EXECUTE, and no driver repeats that command. It now asks a shard whether its catalog is current,
which costs one round trip if a type is inferred, and keeps its types as in PostgreSQL (`prepareCommandHasTheTypesOfItsOwnTime`).

**Damage.** Nothing records it. It affects the values written during or just after a change of their column's type, and later ones of a connection that prepared its statement then.

**Test.** `InferredTypeTest`.
