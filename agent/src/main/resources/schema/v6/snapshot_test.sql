-- The rows of SnapshotSelfTest.
CREATE TABLE kiloshard.snapshot_test (id integer PRIMARY KEY);
