# A table that was hash-partitioned by an enum stopped every move

**Found by** a model tester. Case: `move_fails_on_enum_hash_partitions`.

**Symptom.** Each attempt failed with "violates partition constraint".

**Cause.** PostgreSQL hashes an enum by its OIDs, which differ between shards, and a move copied each partition into its namesake.

**Fix.** `PartitionRoots` makes the top-level table the unit of the copy, the stream and the checksum, if a hash key has a polymorphic operator class.

**Test.** `UserExpressionMoveTest.movesTablesThatAreHashPartitionedByAnEnum`.

**Attempts and costs.** Writing through the root while reading each partition was rejected: replacing one partition's changed rows would delete another's.
Any DDL restarts a move that has such a table. Which of its partitions holds a value differs between shards, as it does after a dump and restore.
