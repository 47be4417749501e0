-- "kiloshard import" writes rows that have already passed the source's foreign keys and triggers.
CREATE ROLE kiloshard_import LOGIN IN ROLE kiloshard_application;
GRANT SET ON PARAMETER session_replication_role TO kiloshard_import;
