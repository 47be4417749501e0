-- Functions for the repair after an accepted data loss. They run with the caller's privileges.

-- The numeric columns that own a sequence, or whose default is its next value.
CREATE OR REPLACE FUNCTION kiloshard.list_sequence_columns()
RETURNS TABLE (seqrelid regclass, relation regclass, column_name name)
LANGUAGE sql STABLE SET search_path = pg_catalog AS $$
  SELECT sequence_oid, attrelid, attname
    FROM (SELECT objid, refobjid, refobjsubid FROM pg_depend
           WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass
          UNION
          SELECT refobjid, adrelid, adnum FROM pg_depend JOIN pg_attrdef ON oid = objid
           WHERE classid = 'pg_attrdef'::regclass
             AND pg_get_expr(adbin, adrelid) = format('nextval(%L::regclass)', refobjid::regclass))
           dependency(sequence_oid, attrelid, attnum)
    JOIN pg_sequence ON seqrelid = sequence_oid
    JOIN pg_attribute USING (attrelid, attnum)
    JOIN pg_type t ON t.oid = atttypid
   WHERE NOT seqcycle AND typcategory = 'N'
     AND kiloshard.contains_type(atttypid, '^(int[248]|numeric)$')
$$;

-- Returns, for each of those columns, the value on this shard that its sequence reaches last.
-- A value that would exhaust the sequence is ignored, because it is usually a sentinel.
CREATE OR REPLACE FUNCTION kiloshard.find_used_sequence_values() RETURNS jsonb
LANGUAGE plpgsql SET search_path = pg_catalog AS $$
DECLARE
  source record;
  used_value numeric;
  used_values jsonb = '[]';
BEGIN
  FOR source IN SELECT * FROM kiloshard.list_sequence_columns() JOIN pg_sequence USING (seqrelid) LOOP
    EXECUTE format('SELECT %s(%I) FROM %s WHERE %2$I BETWEEN $1 AND $2',
                   CASE WHEN source.seqincrement > 0 THEN 'max' ELSE 'min' END,
                   source.column_name, source.relation)
       INTO used_value
      USING source.seqmin - least(source.seqincrement, 0),
            source.seqmax - greatest(source.seqincrement, 0);
    used_values = used_values
                  || jsonb_build_object('name', source.seqrelid::regclass, 'value', used_value);
  END LOOP;
  RETURN used_values;
END
$$;

-- Advances each sequence, by whole increments, past a result of find_used_sequence_values.
CREATE OR REPLACE FUNCTION kiloshard.advance_sequences(used_values jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog AS $$
DECLARE
  used record;
BEGIN
  FOR used IN SELECT * FROM jsonb_to_recordset(used_values) u(name regclass, value numeric)
                JOIN pg_sequence ON seqrelid = name
  LOOP
    EXECUTE format('SELECT setval($1, (last_value + ceil(($2 - last_value) / $3) * $3)::bigint)
                      FROM %s WHERE ($2 - last_value) * $3 >= 0', used.name)
      USING used.name, used.value::numeric(40, 20), used.seqincrement;
  END LOOP;
END
$$;

-- Returns a warning for each sequence whose used values find_used_sequence_values cannot find.
CREATE OR REPLACE FUNCTION kiloshard.describe_unattached_sequences() RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog AS $$
  SELECT format('sequence %s may repeat values, because it does not fill only numeric columns; '
                'advance it with setval', seqrelid::regclass)
    FROM pg_sequence
   WHERE NOT seqcycle AND seqrelid NOT IN (SELECT oid FROM pg_class WHERE relnamespace = 'kiloshard'::regnamespace)
     AND (seqrelid NOT IN (SELECT c.seqrelid FROM kiloshard.list_sequence_columns() c)
          OR EXISTS (SELECT refobjid, adrelid, attname
                       FROM pg_depend JOIN pg_attrdef ON oid = objid
                       JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
                      WHERE classid = 'pg_attrdef'::regclass AND refobjid = seqrelid
                     EXCEPT SELECT * FROM kiloshard.list_sequence_columns()))
   ORDER BY 1
$$;

-- Returns a warning for each foreign key to target that rows on this shard violate.
CREATE OR REPLACE FUNCTION kiloshard.describe_violated_foreign_keys(target regclass) RETURNS SETOF text
LANGUAGE plpgsql SET search_path = pg_catalog AS $$
DECLARE
  foreign_key record;
  row_count bigint;
BEGIN
  FOR foreign_key IN
    SELECT conname,
           format('FROM %s t WHERE %s AND NOT EXISTS (SELECT FROM %s r WHERE %s)',
                  conrelid::regclass, string_agg(format('t.%I IS NOT NULL', t.attname), ' AND '), target,
                  string_agg(format('r.%I = t.%I%s', r.attname, t.attname,
                                    ' COLLATE ' || nullif(r.attcollation, t.attcollation)::regcollation),
                             ' AND ')) AS selection
      FROM pg_constraint, unnest(conkey, confkey) k(number, target_number), pg_attribute t, pg_attribute r
     WHERE confrelid = target AND (t.attrelid, t.attnum) = (conrelid, number)
       AND (r.attrelid, r.attnum) = (confrelid, target_number)
     GROUP BY conrelid, conname ORDER BY conname
  LOOP
    EXECUTE 'SELECT count(*) ' || foreign_key.selection INTO row_count;
    IF row_count > 0 THEN
      RETURN NEXT format('%s rows violate foreign key %I; update or delete them: SELECT * %s',
                         row_count, foreign_key.conname, foreign_key.selection);
    END IF;
  END LOOP;
END
$$;
