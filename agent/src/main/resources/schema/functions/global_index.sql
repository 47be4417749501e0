-- Refuses a row whose entry in a global index might not fit in a B-tree page.
CREATE OR REPLACE FUNCTION kiloshard.reject_entry_size(byte_count int4, max_byte_count int4) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RAISE program_limit_exceeded USING
    MESSAGE = pg_catalog.format('the entry of a global index has %s bytes, and the maximum is %s', byte_count, max_byte_count),
    HINT = 'Remove long columns from the index.';
END
$$;

-- Runs store_sql with the parameter entries, of which some have a key that its domain now rejects.
CREATE OR REPLACE FUNCTION kiloshard.store_unchecked_entries(entries text, store_sql text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM kiloshard.suspend_value_checks();
  EXECUTE store_sql USING entries;
END
$$;
