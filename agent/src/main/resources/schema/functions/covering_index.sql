-- Returns true, or refuses a row whose entry in a covering index might not fit in a B-tree page.
CREATE OR REPLACE FUNCTION kiloshard.check_entry_size(byte_count int4) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF byte_count OPERATOR(pg_catalog.>) 2600 THEN
    RAISE program_limit_exceeded USING
      MESSAGE = pg_catalog.format('the entry of a covering global index has %s bytes, and the maximum is 2600', byte_count),
      HINT = 'Remove long columns from INCLUDE.';
  END IF;
  RETURN true;
END
$$;
