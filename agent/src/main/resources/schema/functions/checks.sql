-- A stored row can violate a CHECK constraint that reads the time, a NOT VALID constraint or, through
-- an outer join or an empty subquery, the NOT NULL of a domain. An outdated copy can also have the
-- global unique key that a row of another bucket has taken since.
-- PostgreSQL has no setting that skips these, so a transaction that copies rows from another shard
-- changes them in the system catalogs and undoes that as it commits. Other sessions never see the
-- change, and no table is locked. journal/copied-row-checks.md has the alternatives.

-- With is_enforced, restores a constraint; without, suspends it. Only a CHECK has an expression.
CREATE OR REPLACE FUNCTION kiloshard.replace_check(catalog regclass, object_oid oid, expression pg_node_tree,
                                                   is_enforced boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  changed record;
BEGIN
  IF catalog = 'pg_type'::regclass THEN
    UPDATE pg_type SET typnotnull = is_enforced WHERE oid = object_oid;
    RETURN;
  END IF;
  IF catalog = 'pg_attrdef'::regclass THEN
    UPDATE pg_attribute SET attgenerated = CASE WHEN is_enforced THEN 's' ELSE '' END
      FROM pg_attrdef d WHERE d.oid = object_oid AND (attrelid, attnum) = (adrelid, adnum);
    RETURN;
  END IF;
  IF catalog = 'pg_index'::regclass THEN
    UPDATE pg_index SET indisunique = is_enforced WHERE indexrelid = object_oid;
    RETURN;
  END IF;
  UPDATE pg_constraint SET conbin = expression WHERE oid = object_oid
  RETURNING conrelid, contype, conkey INTO STRICT changed;
  IF changed.contype = 'n' THEN
    UPDATE pg_attribute SET attnotnull = is_enforced
     WHERE attrelid = changed.conrelid AND attnum = changed.conkey[1];
  ELSE
    -- A change in pg_constraint invalidates cached domains, but not a table's cached descriptor.
    UPDATE pg_attribute SET attname = attname WHERE attrelid = changed.conrelid AND attname = 'ctid';
  END IF;
END
$$;

-- Suspends these constraints until the transaction ends. Only a superuser has the privileges.
CREATE OR REPLACE FUNCTION kiloshard.suspend_checks() RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  -- Excludes schema changes, which fail on a concurrently updated row of a system catalog.
  SELECT FROM kiloshard.catalog FOR UPDATE;
  WITH saved AS (
    INSERT INTO kiloshard.suspended_checks
    SELECT tableoid, oid, conbin FROM pg_constraint
     WHERE oid >= 16384 AND connamespace <> 'kiloshard'::regnamespace
       AND (contype = 'c' OR contype = 'n' AND NOT convalidated)
     UNION ALL
    SELECT tableoid, oid, NULL FROM pg_type WHERE oid >= 16384 AND typnotnull
     UNION ALL
    -- A repair replays lost schema changes before it replaces the catalog, whose names can be outdated.
    SELECT 'pg_index'::regclass, indexrelid, NULL
      FROM kiloshard.tables, unnest(global_unique_keys) index_name, pg_index
     WHERE indexrelid = to_regclass(format('%I.%I', table_schema, index_name)) AND indisunique
        ON CONFLICT DO NOTHING
    RETURNING *)
  SELECT count(kiloshard.replace_check(
                 catalog, object_oid, CASE WHEN expression IS NOT NULL THEN conbin END, false))
    FROM saved, pg_constraint
   WHERE conrelid = 'kiloshard.suspended_checks'::regclass AND conname = 'always_true';
$$;

REVOKE EXECUTE ON FUNCTION kiloshard.replace_check, kiloshard.suspend_checks,
  kiloshard.restore_check FROM PUBLIC;

-- The role 'replica' skips foreign keys, until 'origin' or the end of the transaction.
CREATE OR REPLACE FUNCTION kiloshard.set_replication_role(role_name text) RETURNS text
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  SELECT set_config('session_replication_role', role_name, true);
$$;

-- Lets a proxy copy reference rows as they are and in any order, until the transaction ends.
CREATE OR REPLACE FUNCTION kiloshard.suspend_constraints() RETURNS text
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  SELECT kiloshard.suspend_checks();
  SELECT set_config('session_replication_role', 'replica', true);
$$;

-- Lets the transaction store and parse values that have outlived their CHECK or NOT NULL constraint.
-- Unique keys stay enforced.
CREATE OR REPLACE FUNCTION kiloshard.suspend_value_checks() RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call();
  SELECT kiloshard.suspend_checks();
  SELECT count(kiloshard.replace_check(catalog, object_oid, NULL, true))
    FROM kiloshard.suspended_checks WHERE catalog = 'pg_index'::regclass;
$$;

-- Makes the stored generated columns of a table accept values, until the transaction ends. Every
-- write of the table in that transaction must supply them. Returns their names.
CREATE OR REPLACE FUNCTION kiloshard.suspend_generation(relation regclass) RETURNS json
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT kiloshard.check_internal_call() WHERE session_user <> 'kiloshard_mover';
  SELECT FROM kiloshard.catalog FOR UPDATE;
  WITH saved AS (
    INSERT INTO kiloshard.suspended_checks
    SELECT d.tableoid, d.oid FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
     WHERE adrelid = relation AND attgenerated = 's'
    RETURNING *)
  SELECT count(kiloshard.replace_check(catalog, object_oid, NULL, false)) FROM saved;
  SELECT coalesce(json_agg(attname), '[]')
    FROM kiloshard.suspended_checks JOIN pg_attrdef d ON (d.tableoid, d.oid) = (catalog, object_oid)
    JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
   WHERE adrelid = relation;
$$;

-- Holds the writes of reference tables while they are copied. Writes queue behind the request, so it
-- waits for 1 s. Only transactions that keep overlapping, and would always outlast that, get a longer
-- wait: one that stays open fails the call instead.
CREATE OR REPLACE FUNCTION kiloshard.lock_reference_tables(relations regclass[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '1s' AS $$
DECLARE
  lock_sql CONSTANT text = format('LOCK %s IN SHARE MODE', array_to_string(relations, ', '));
  blockers text[];
BEGIN
  PERFORM kiloshard.check_internal_call();
  BEGIN
    EXECUTE lock_sql;
    RETURN;
  EXCEPTION WHEN lock_not_available THEN
    blockers = ARRAY(SELECT virtualtransaction FROM pg_locks
                      WHERE relation = ANY (relations) AND granted AND mode NOT IN ('AccessShareLock', 'RowShareLock')
                        AND pid IS DISTINCT FROM pg_backend_pid());
    FOR poll_count IN 1..50 LOOP
      EXIT WHEN NOT EXISTS (SELECT FROM pg_locks WHERE virtualtransaction = ANY (blockers));
      IF poll_count = 50 THEN
        RAISE lock_not_available USING MESSAGE = 'an open transaction has written a reference table, and must end first';
      END IF;
      PERFORM pg_sleep(0.1);
    END LOOP;
  END;
  SET LOCAL lock_timeout = '5s';
  EXECUTE lock_sql;
END
$$;
