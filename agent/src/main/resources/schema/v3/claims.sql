-- The claim tables of global unique keys. Proxies create them, and refuse client SQL that names one.
CREATE SCHEMA kiloshard_claims AUTHORIZATION kiloshard;
GRANT USAGE ON SCHEMA kiloshard_claims TO kiloshard_read_only;
ALTER DEFAULT PRIVILEGES FOR ROLE kiloshard IN SCHEMA kiloshard_claims
  GRANT SELECT ON TABLES TO kiloshard_read_only;
ALTER DEFAULT PRIVILEGES FOR ROLE kiloshard IN SCHEMA kiloshard_claims
  GRANT ALL ON TABLES TO kiloshard_application;
