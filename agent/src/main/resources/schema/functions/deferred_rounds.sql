-- Fires deferred triggers in the order of a COMMIT, in an earlier statement. See DeferredChecks.
--
-- SET CONSTRAINTS ALL IMMEDIATE selects the queued events, and then fires them. A marker event
-- precedes every trigger that writes, and restores the transaction's constraint modes. The events
-- that those triggers queue therefore stay deferred, behind a new marker, until the next round.

-- Returns the command ID of the INSERT, or null in a read-only transaction. Uses two command IDs.
CREATE OR REPLACE FUNCTION kiloshard.insert_round_marker(queues_event boolean) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
  marker record;
BEGIN
  PERFORM kiloshard.check_round_call();
  IF current_setting('transaction_read_only')::boolean THEN
    RETURN NULL;
  END IF;
  SET CONSTRAINTS kiloshard.begin_round DEFERRED;
  INSERT INTO kiloshard.round_markers VALUES (queues_event) RETURNING ctid AS row_id, cmin AS command_id INTO marker;
  DELETE FROM kiloshard.round_markers WHERE ctid = marker.row_id;
  RETURN marker.command_id::text::bigint;
END
$$;

CREATE OR REPLACE FUNCTION kiloshard.check_round_call() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_query() IS DISTINCT FROM '/* kiloshard internal */ SET CONSTRAINTS ALL IMMEDIATE' THEN
    PERFORM kiloshard.check_internal_call();
  END IF;
END
$$;

-- Runs a SET CONSTRAINTS command, unless a constraint that it names has been dropped or altered since.
CREATE OR REPLACE FUNCTION kiloshard.set_constraint_mode(command text, schemas text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF command ~* '^SET CONSTRAINTS ("[^"]*"|[[:alnum:]_[:space:].,])+$' THEN
    PERFORM set_config('search_path', schemas, true);
    EXECUTE command;
  END IF;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
  NULL;
END
$$;

CREATE OR REPLACE FUNCTION kiloshard.list_deferrable_names(is_deferred boolean) RETURNS text[] STABLE
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN ARRAY(SELECT connamespace::regnamespace::text || '.' || quote_ident(conname) FROM pg_constraint
                WHERE condeferrable AND condeferred = is_deferred AND conparentid = 0);
END
$$;

-- Naming a constraint needs the privilege to use its schema, which the client may lack.
CREATE OR REPLACE FUNCTION kiloshard.restore_initial_modes() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- The round has made all constraints immediate. Naming the smaller group is faster.
  names_deferred CONSTANT boolean = (SELECT 2 * count(*) FILTER (WHERE condeferred) + 16 < count(*)
                                       FROM pg_constraint WHERE condeferrable);
  names text[];
BEGIN
  PERFORM kiloshard.check_round_call();
  IF names_deferred THEN
    BEGIN
      EXECUTE format('SET CONSTRAINTS %s DEFERRED', array_to_string(kiloshard.list_deferrable_names(true), ', '));
      RETURN;
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
      NULL;  -- A constraint that is not deferrable can have one of the names.
    END;
  END IF;
  SET CONSTRAINTS ALL DEFERRED;
  names = kiloshard.list_deferrable_names(false);
  IF names <> '{}' THEN
    BEGIN
      EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', array_to_string(names, ', '));
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
      -- The transaction's snapshot has a constraint that has been dropped since.
      PERFORM kiloshard.set_constraint_mode(format('SET CONSTRAINTS %s IMMEDIATE', name), NULL) FROM unnest(names) name;
    END;
  END IF;
END
$$;

-- commands has the text and the search_path of each of the client's SET CONSTRAINTS commands.
CREATE OR REPLACE FUNCTION kiloshard.prepare_round(commands text[]) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT set_config('kiloshard.round_commands', commands::text, true), set_config('kiloshard.round_start', '', true);
$$;

-- Only the first marker after prepare_round has an effect.
CREATE OR REPLACE FUNCTION kiloshard.begin_round() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  commands CONSTANT text[] = nullif(current_setting('kiloshard.round_commands', true), '');
BEGIN
  IF commands IS NOT NULL THEN
    PERFORM set_config('kiloshard.round_commands', '', true);
    PERFORM kiloshard.restore_initial_modes();
    FOR index IN 1..cardinality(commands) BY 2 LOOP
      PERFORM kiloshard.set_constraint_mode(commands[index], nullif(commands[index + 1], ''));
    END LOOP;
    PERFORM set_config('kiloshard.round_start', kiloshard.insert_round_marker(true)::text, true);
  END IF;
  RETURN NULL;
END
$$;

-- Returns whether the round has written or locked a row, and so may have queued an event.
CREATE OR REPLACE FUNCTION kiloshard.finish_round() RETURNS boolean
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT set_config('kiloshard.round_commands', '', true);
  SELECT coalesce(kiloshard.insert_round_marker(false)
                  > nullif(current_setting('kiloshard.round_start'), '')::bigint + 2, false);
$$;
