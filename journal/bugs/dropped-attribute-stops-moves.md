# A move failed after DROP ATTRIBUTE on a global index's key

**Found by** a model tester, who saw it once.

**Symptom.** After `ALTER TYPE … DROP ATTRIBUTE`, a bucket's move failed again and again with a duplicate key in the index's entry table. It ended when the sweep had deleted the tombstones, which a long transaction prevents.

**Cause.** PostgreSQL rewrites no row when a composite type loses an attribute. The tombstone of `(1, 1)` and the entry of `(1, 2)` then had the equal key `(1)`, so the target's primary key rejected the copy.

**Fix.** `DroppedAttributes` counts the dropped attributes inside each user-defined key type before and after a statement with DROP. If the count differs, the same transaction builds the index again.
That also covers arrays, domains, and DROP COLUMN on a table whose row type is the key.

**Rejected.** Refusing the statement would fail a migration that works. Ending the entries' key before a composite column would not help a composite primary key.

**Cost.** Such a statement blocks the table's writes for one scan, like CREATE INDEX. As in PostgreSQL, the table's own indexes need a REINDEX if the order of their values has changed.

**Test.** `CoveringIndexTest.entriesMoveAfterTheirKeyHasLostAnAttribute`. Its first form only moved the bucket, and passed without the fix after 30 s, because of the sweep.
