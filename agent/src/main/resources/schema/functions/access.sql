-- Bookkeeping is written inside clients' transactions, on backends that have a client's role and
-- settings, so no secret can identify the caller. The text of the top-level statement does: see
-- InternalCall. Every SECURITY DEFINER function that writes starts with this check.

-- The source text of a PREPARE is current while its statement runs, but it would have a semicolon.
-- PL/pgSQL evaluates the inlined expression without starting an executor.
CREATE OR REPLACE FUNCTION kiloshard.is_internal_call() RETURNS boolean
RETURN coalesce(starts_with(current_query(), '/* kiloshard internal */ SELECT kiloshard.')
                AND strpos(current_query(), ';') = 0, false);

CREATE OR REPLACE FUNCTION kiloshard.check_internal_call() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT kiloshard.is_internal_call() THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied for schema kiloshard';
  END IF;
END
$$;
