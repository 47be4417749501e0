-- Fences an INSERT whose claims were committed before it. See journal/global-unique-keys.md.
-- A token holds the Unix milliseconds of its claim above 20 random bits. It is accepted for an
-- hour and its revocation is kept for a day, so only a clock step of 23 hours could revive it.

-- A transaction that revokes many tokens locks these few keys, so as not to fill the lock table.
-- Any other locks the tokens themselves, and so waits for no unrelated transaction.
CREATE OR REPLACE FUNCTION kiloshard.get_claim_lock(token int8) RETURNS int8 IMMUTABLE
RETURN x'6B696C6F636C0000'::int8 | token & 1023;

CREATE OR REPLACE FUNCTION kiloshard.get_claim_token(age_seconds int4) RETURNS int8
RETURN (date_part('epoch', clock_timestamp())::int8 - age_seconds) * 1000 << 20;

-- Must be volatile: the test for a revocation needs a snapshot from after the lock.
CREATE OR REPLACE FUNCTION kiloshard.check_claim(claim_token int8, is_claimed_row boolean, catalog_version int8)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF is_claimed_row
     AND pg_catalog.current_setting('transaction_isolation') = 'read committed'
     AND pg_catalog.pg_try_advisory_xact_lock_shared(kiloshard.get_claim_lock(claim_token))
     AND pg_catalog.pg_try_advisory_xact_lock_shared(claim_token) THEN
    PERFORM FROM kiloshard_claims.revocations WHERE token = claim_token;
    IF NOT FOUND AND claim_token > kiloshard.get_claim_token(3600)
       -- REINDEX or TRUNCATE may have deleted the claim while the INSERT waited for its table lock.
       AND (SELECT version FROM kiloshard.catalog) <= catalog_version THEN
      RETURN true;
    END IF;
  END IF;
  RAISE USING ERRCODE = 'KS001', MESSAGE = format('claim token %s is not valid', claim_token);
END
$$;

GRANT SELECT (version) ON kiloshard.catalog TO PUBLIC;

-- Tells the inserted rows of an upsert from the updated ones. Must be volatile, to see the row.
CREATE OR REPLACE FUNCTION kiloshard.is_inserted_row(relation oid, tuple_id tid) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_inserted boolean;
BEGIN
  EXECUTE format('SELECT xmax = 0 FROM %s WHERE tableoid = $1 AND ctid = $2',
                 CASE WHEN has_table_privilege(relation, 'SELECT')
                       AND has_schema_privilege((SELECT relnamespace FROM pg_class WHERE oid = relation), 'USAGE')
                      THEN relation::regclass ELSE pg_partition_root(relation) END)
     INTO is_inserted USING relation, tuple_id;
  RETURN is_inserted;
END
$$;
