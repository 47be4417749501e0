-- A placement change fills copies of a table, and then exchanges their files with the table's. The
-- table keeps its OID, and so everything that refers to it. See journal/placement-changes.md.

-- Changes with the table's files, and with anything that decides the bytes of its rows, the text by
-- which they are copied, or its index entries.
CREATE OR REPLACE FUNCTION kiloshard.describe_storage(relation regclass) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT md5(concat(
    relation::oid, ' ', pg_relation_filenode(relation),
    ARRAY(SELECT (attname, atttypid, atttypmod, attcollation, attgenerated) FROM pg_attribute
           WHERE attrelid = relation AND attnum > 0 ORDER BY attnum),
    ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = relation ORDER BY 1),
    ARRAY(SELECT (oid, enumlabel) FROM pg_enum
           WHERE EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND atttypid >= 16384) ORDER BY oid)))
$$;

-- Moves a table of kiloshard_mover, which may not create objects here, out of the clients' catalog.
CREATE OR REPLACE FUNCTION kiloshard.adopt_copy(relation regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind = 'r'
                    AND relowner = 'kiloshard_mover'::regrole AND starts_with(relname, 'placement_')) THEN
    RAISE insufficient_privilege USING MESSAGE = format('%s is not the copy of a placement change', relation);
  END IF;
  EXECUTE format('ALTER TABLE %s SET SCHEMA kiloshard', relation);
END
$$;

-- Creates an empty table whose rows and index entries have the same bytes as those of relation. It
-- enforces no constraint, since rows from several shards reach it in any order. The name of an index
-- ends with its position.
CREATE OR REPLACE FUNCTION kiloshard.create_copy(relation regclass, copy_name name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  copy_sql CONSTANT text = format('kiloshard_claims.%I', copy_name);
  statement text;
BEGIN
  EXECUTE format('LOCK %s IN ACCESS SHARE MODE', relation);
  EXECUTE format('CREATE TABLE %s (%s) WITH (%s)', copy_sql,
    (SELECT string_agg(format('%I %s', attname, CASE WHEN attisdropped THEN 'int4' ELSE concat_ws(' COLLATE ',
                         format_type(atttypid, atttypmod), nullif(attcollation, 0)::regcollation) END), ', ' ORDER BY attnum)
       FROM pg_attribute WHERE attrelid = relation AND attnum > 0),
    -- An autovacuum would delay the cutover's lock.
    (SELECT concat_ws(', ', 'autovacuum_enabled = false', string_agg(option, ', '))
       FROM pg_class, unnest(reloptions) option WHERE oid = relation AND option ~ '^(fillfactor|toast_tuple_target)='));
  FOR statement IN
    SELECT format('ALTER TABLE %s %s', copy_sql, CASE WHEN attisdropped THEN format('DROP %I', attname) ELSE format(
             'ALTER %1$I SET STORAGE %2$s, ALTER %1$I SET COMPRESSION %3$s', attname,
             CASE attstorage WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' ELSE 'EXTENDED' END,
             CASE attcompression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' ELSE 'default' END) END)
      FROM pg_attribute LEFT JOIN pg_type t ON t.oid = atttypid
     WHERE attrelid = relation AND attnum > 0 AND (attisdropped OR attstorage <> typstorage OR attcompression <> '')
     UNION ALL
    SELECT format('CREATE INDEX %I ON %s %s', copy_name || '_' || row_number() OVER (ORDER BY indexrelid), copy_sql,
                  substr(pg_get_indexdef(indexrelid), 1 + length(format(
                    'CREATE %sINDEX %I ON %s', CASE WHEN indisunique THEN 'UNIQUE ' END, relname, relation))))
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = relation
  LOOP
    EXECUTE statement;
  END LOOP;
  -- The publication of bucket moves includes every table.
  EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', copy_sql);
  PERFORM kiloshard.adopt_copy(copy_sql::regclass);
END
$$;

REVOKE EXECUTE ON FUNCTION kiloshard.adopt_copy, kiloshard.create_copy FROM PUBLIC;
GRANT EXECUTE ON FUNCTION kiloshard.adopt_copy, kiloshard.create_copy TO kiloshard_mover;

-- Locks relation and its copy, and fails unless the copy was completed under the lock lock_id.
CREATE OR REPLACE FUNCTION kiloshard.check_copy(relation regclass, copy_name text, lock_id text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM kiloshard.check_internal_call();
  IF to_regclass(copy_name) IS NOT NULL THEN
    EXECUTE format('LOCK %s, %s', relation, copy_name::regclass);
  END IF;
  IF obj_description(to_regclass(copy_name), 'pg_class') IS DISTINCT FROM lock_id || kiloshard.describe_storage(relation) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format('the copy of %s is out of date', relation);
  END IF;
END
$$;

-- Exchanges the rows and index entries of two tables, as a table rewrite does at its end.
CREATE OR REPLACE FUNCTION kiloshard.swap_storage(relation regclass, copy regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  firsts oid[];
  seconds oid[];
  member regclass;
BEGIN
  PERFORM kiloshard.check_internal_call();
  EXECUTE format('LOCK %s, %s', relation, copy);
  firsts = relation::oid || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = relation ORDER BY 1);
  seconds = copy::oid || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = copy
                                ORDER BY substring(indexrelid::regclass::text FROM '\d+$')::int);
  IF (SELECT count(DISTINCT ARRAY(
               SELECT (position, relam, attnum, atttypid, attcollation)::text
                 FROM unnest(members) WITH ORDINALITY m(oid, position) JOIN pg_class USING (oid)
                 JOIN pg_attribute ON attrelid = oid AND attnum > 0 AND NOT attisdropped ORDER BY position, attnum))
        FROM (VALUES (firsts), (seconds)) v(members)) > 1 THEN
    RAISE EXCEPTION 'tables % and % have different layouts', relation, copy;
  END IF;

  UPDATE pg_class c
     SET (relfilenode, reltablespace, reltoastrelid, relpages, reltuples, relallvisible, relfrozenxid, relminmxid)
       = (o.relfilenode, o.reltablespace, o.reltoastrelid, o.relpages, o.reltuples, o.relallvisible, o.relfrozenxid, o.relminmxid)
    FROM unnest(firsts || seconds, seconds || firsts) pair(own_oid, other_oid) JOIN pg_class o ON o.oid = other_oid
   WHERE c.oid = own_oid;

  -- A value's TOAST pointer has the OID of its TOAST table, so that table follows the rows.
  UPDATE pg_depend SET refobjid = c.oid FROM pg_class c
   WHERE c.oid IN (relation, copy) AND (classid, objid, deptype) = (c.tableoid, reltoastrelid, 'i');
  FOREACH member IN ARRAY ARRAY[relation, copy, relation] LOOP
    UPDATE pg_class toast
       SET relowner = c.relowner,
           relname = concat('pg_toast_', c.oid, CASE WHEN toast.relkind = 'i' THEN '_index' END,
                            -- The first pass frees the names that the second needs.
                            CASE WHEN member = relation AND toast.relname !~ '_swap$' THEN '_swap' END)
      FROM pg_class c
     WHERE c.oid = member
       AND toast.oid = ANY (c.reltoastrelid || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = c.reltoastrelid));
  END LOOP;
  UPDATE pg_class toast SET reloptions = other.reloptions FROM pg_class c, pg_class d, pg_class other
   WHERE (c.oid, d.oid) IN ((relation, copy), (copy, relation)) AND toast.oid = c.reltoastrelid AND other.oid = d.reltoastrelid;
END
$$;
