-- Describes the user relations as JSON for ShardSchema. $1 and $2 are table names to resolve, and
-- $3 is the name prefix of indexes that are still being built. SchemaScope can add $4.
WITH RECURSIVE user_check AS MATERIALIZED (
  SELECT conname, conrelid, contypid, conbin, pg_get_constraintdef(oid) AS definition
    FROM pg_catalog.pg_constraint
   WHERE oid >= 16384 AND contype = 'c' AND connamespace <> 'kiloshard'::regnamespace
), user_trigger AS NOT MATERIALIZED (
  SELECT * FROM pg_catalog.pg_trigger
   WHERE NOT tgisinternal AND tgenabled <> 'D' AND NOT starts_with(tgname, 'kiloshard_index_')
), routine AS MATERIALIZED (
  SELECT p.oid::int8, proname AS name, lanname = 'plpgsql' AS is_plpgsql,
         prorettype = 'pg_catalog.trigger'::regtype AS is_trigger, proretset AS returns_set,
         (SELECT nspname FROM pg_catalog.pg_namespace n WHERE n.oid = pronamespace) AS schema,
         prokind = 'a' AS is_aggregate, prokind = 'p' AS is_procedure, provolatile <> 'v' AS is_declared_stable, provolatile = 'i' AS is_declared_immutable,
         EXISTS (SELECT FROM pg_catalog.pg_type
                  WHERE oid = proargtypes[0] AND typtype IN ('c', 'd', 'p')) AS accepts_row,
         -- An aggregate is analyzed as a query that calls its support functions.
         coalesce((SELECT 'SELECT ' || string_agg(support || '()', ', ')
                     FROM pg_catalog.pg_aggregate,
                          unnest(ARRAY[aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn]) support
                    WHERE aggfnoid = p.oid AND support::oid <> 0),
                  pg_get_function_sqlbody(p.oid), prosrc) AS source,
         pg_get_function_arguments(p.oid) AS signature,
         ARRAY(SELECT coalesce(name, '') FROM unnest(proargnames, proargmodes, coalesce(proallargtypes, proargtypes::oid[])) a(name, mode)
                WHERE coalesce(mode, 'i') IN ('i', 'b', 'v')) AS argument_names,
         proargtypes::oid[]::int4[] AS argument_types,
         ARRAY(SELECT position FROM generate_series(1, coalesce(cardinality(proargmodes), pronargs)) position
                WHERE coalesce(proargmodes[position], 'i') IN ('i', 'b', 'v')) AS argument_positions,
         (SELECT substr(setting, 13) FROM unnest(proconfig) setting
           WHERE starts_with(setting, 'search_path=')) AS search_path,
         ARRAY(SELECT nspname FROM pg_catalog.pg_namespace JOIN pg_catalog.pg_roles ON rolname = nspname) AS user_schemas
    FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_language l ON l.oid = prolang
   WHERE p.oid >= 16384 AND (lanname IN ('sql', 'plpgsql') OR prokind = 'a')
     AND pronamespace NOT IN ('kiloshard'::regnamespace, 'kiloshard_claims'::regnamespace)
     AND NOT EXISTS (SELECT FROM pg_catalog.pg_depend
                      WHERE (classid, objid) = (p.tableoid, p.oid) AND deptype = 'e')
), time_routine(oid, name, is_trigger) AS (
  SELECT oid, name, is_trigger FROM routine WHERE source || signature ~ '''kiloshard\.\w+_time'''
   UNION
  SELECT r.oid, r.name, r.is_trigger FROM time_routine t JOIN routine r
      ON NOT t.is_trigger AND strpos(lower(r.source || r.signature), lower(t.name)) > 0
), time_check AS (
  SELECT * FROM user_check WHERE definition ~ '''kiloshard\.\w+_time'''
), time_checked_table(oid) AS (
  SELECT conrelid FROM time_check WHERE conrelid <> 0
   UNION
  SELECT tgrelid FROM user_trigger
   WHERE tgfoid IN (SELECT oid::oid FROM time_routine)
   UNION
  SELECT confrelid FROM time_checked_table t JOIN pg_catalog.pg_constraint ON conrelid = t.oid
   WHERE contype = 'f' AND (confupdtype NOT IN ('a', 'r') OR confdeltype NOT IN ('a', 'r'))
), type_use(oid, used_oid) AS (
  SELECT oid, unnest(ARRAY[typbasetype, typelem]) FROM pg_catalog.pg_type WHERE oid >= 16384
   UNION ALL
  SELECT reltype, atttypid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_attribute ON attrelid = c.oid
   WHERE c.oid >= 16384 AND reltype <> 0 AND atttypid >= 16384
   UNION ALL
  SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_catalog.pg_range
   UNION ALL
  -- A domain's CHECK can cast to another domain.
  SELECT contypid, refobjid FROM pg_catalog.pg_constraint k
    JOIN pg_catalog.pg_depend ON (classid, objid) = (k.tableoid, k.oid)
   WHERE contypid >= 16384 AND refclassid = 'pg_catalog.pg_type'::regclass
), time_checked_type(oid) AS (
  SELECT contypid FROM time_check WHERE contypid <> 0
   UNION
  SELECT u.oid FROM time_checked_type t JOIN type_use u ON used_oid = t.oid
), other_relation AS MATERIALIZED (
  -- This and derived_type are the only scans that grow with the number of tables.
  SELECT oid, relname, relnamespace, relkind, reltype, reloptions FROM pg_catalog.pg_class WHERE relkind IN ('v', 'S', 'c')
), derived_type AS MATERIALIZED (
  SELECT oid, typname, typnamespace, typtype, typbasetype, typdefaultbin FROM pg_catalog.pg_type
   WHERE typtype IN ('d', 'r', 'm') OR typdefaultbin IS NOT NULL
), domain_base(oid, base_oid, depth) AS (
  SELECT oid, typbasetype, 1 FROM derived_type WHERE typtype = 'd'
   UNION ALL
  SELECT d.oid, t.typbasetype, depth + 1 FROM domain_base d JOIN derived_type t ON t.oid = base_oid AND typtype = 'd'
), user_index AS NOT MATERIALIZED (
  SELECT i.*, c.relname, c.relam, c.relfilenode, k.*
    FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid, LATERAL (
      SELECT bool_and(is_plain) AS is_plain, json_agg(part ORDER BY position) AS parts,
             json_agg(json_build_object('column', attname, 'descending', option & 1 <> 0,
                                        'nulls_first', option & 2 <> 0) ORDER BY position)
               FILTER (WHERE is_plain) AS keys
        FROM (
        SELECT k.position, a.attname, i.indoption[k.position - 1] AS option,
               -- True for the leading columns that are ordered as ORDER BY orders them.
               bool_and(a.attname IS NOT NULL AND o.opcdefault
                        AND i.indcollation[k.position - 1] = a.attcollation)
                 OVER (ORDER BY k.position) AS is_plain,
               CASE WHEN i.indisunique THEN (
                 SELECT json_build_object(
                          'column', a.attname,
                          'type_name', t.typnamespace::regnamespace || '.' || quote_ident(t.typname),
                          'operand_type', json_build_object('schema', nspname, 'name', ot.typname),
                          'deterministic', coalesce(l.collisdeterministic, true),
                          'enum_labels', ARRAY(SELECT enumlabel FROM pg_catalog.pg_enum WHERE enumtypid = t.oid))
                   FROM pg_catalog.pg_attribute ia
                   JOIN pg_catalog.pg_type t ON t.oid = coalesce(
                          (SELECT base_oid FROM domain_base WHERE oid = coalesce(a.atttypid, ia.atttypid) ORDER BY depth DESC LIMIT 1),
                          a.atttypid, ia.atttypid)
                   JOIN pg_catalog.pg_type ot ON ot.oid = o.opcintype
                   JOIN pg_catalog.pg_namespace n ON n.oid = ot.typnamespace
                   LEFT JOIN pg_catalog.pg_collation l ON l.oid = ia.attcollation
                  WHERE ia.attrelid = i.indexrelid AND ia.attnum = k.position) END AS part
          FROM generate_series(1, i.indnkeyatts) k(position)
          JOIN pg_catalog.pg_opclass o ON o.oid = i.indclass[k.position - 1]
          LEFT JOIN pg_catalog.pg_attribute a
                 ON a.attrelid = i.indrelid AND a.attnum = i.indkey[k.position - 1]) index_key) k
   WHERE NOT starts_with(c.relname, $3)
), relation AS (
  SELECT c.oid::int8, c.relfilenode::int8 AS file_node,
         json_build_object('schema', n.nspname, 'name', c.relname) AS name,
         CASE WHEN c.relkind = 'm' THEN 'a materialized view'
              WHEN c.relkind = 'f' THEN 'a foreign table'
              WHEN c.relkind = 'r' AND c.relhassubclass THEN 'table inheritance'
              WHEN c.relpersistence <> 'p' THEN 'an unlogged table'
              WHEN c.relrowsecurity THEN 'row-level security'
              WHEN EXISTS (SELECT FROM pg_catalog.pg_trigger
                            WHERE tgrelid = c.oid AND starts_with(tgname, 'kiloshard_index_') AND tgenabled = 'D')
                THEN 'disabling the trigger of a global index'
         END AS unsupported_feature,
         c.relkind = 'p' AS is_partitioned,
         CASE WHEN c.relispartition THEN pg_partition_root(c.oid)::oid::int8 ELSE 0 END AS root_oid,
         c.relreplident AS replica_identity,
         EXISTS (SELECT FROM pg_catalog.pg_index
                  WHERE indrelid = c.oid AND indisprimary AND indimmediate) AS has_immediate_primary_key,
         EXISTS (SELECT FROM pg_catalog.pg_trigger
                  WHERE tgrelid = c.oid AND tgdeferrable) AS has_deferrable_constraints,
         c.oid IN (SELECT confrelid FROM pg_catalog.pg_constraint
                    WHERE contype = 'f' AND (confupdtype NOT IN ('a', 'r') OR confdeltype NOT IN ('a', 'r'))) AS has_cascades,
         ARRAY(
           SELECT json_build_object('name', conname, 'columns', ARRAY(
                    SELECT attname FROM unnest(conkey, conexclop) k(number, operator)
                      JOIN pg_catalog.pg_attribute ON attrelid = c.oid AND attnum = k.number
                     WHERE contype = 'x'
                       AND k.operator::regoperator::text ~ '^=\((smallint|integer|bigint|text|uuid),'))
             FROM pg_catalog.pg_constraint
            WHERE conrelid = c.oid AND conexclop IS NOT NULL) AS exclusion_keys,
         ARRAY(
           SELECT json_build_object(
                    'number', a.attnum,
                    'uses_sequence', coalesce(e.sql LIKE '%nextval(%', false),
                    'sequence', (
                      SELECT json_build_object(
                               'oid', seqrelid::int8,
                               'name', s.relnamespace::regnamespace || '.' || quote_ident(s.relname),
                               'file_node', s.relfilenode::int8,
                               'options', concat_ws(' ', seqstart, seqincrement, seqmin, seqmax, seqcycle))
                        FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class s ON s.oid = seqrelid
                       -- As a subquery, this is evaluated once instead of for each sequence.
                       WHERE seqrelid = (SELECT CASE
                         WHEN a.attidentity <> '' THEN pg_get_serial_sequence(
                           coalesce(pg_partition_root(c.oid), c.oid)::text, a.attname)::regclass
                         WHEN e.sql ~ '^nextval\(''[^'']*''::regclass\)$'
                         THEN substring(e.sql FROM '''(.*)''')::regclass END)::oid),
                    'deterministic', coalesce(l.collisdeterministic, true),
                    'virtual', a.attgenerated = 'v',
                    'holds_oid', (a.atttypid >= 16384 OR t.typname ~ '^_?(oid|reg)')
                                 AND kiloshard.contains_type(a.atttypid, '^(oid|reg(?!config))'),
                    'column', json_build_object(
                      'name', a.attname,
                      'type_oid', a.atttypid::int4,
                      -- The name must not depend on the search path of the session that uses it.
                      'type_name', CASE WHEN t.typnamespace = 'pg_catalog'::regnamespace
                                          OR NOT pg_type_is_visible(t.oid) THEN ''
                                        ELSE t.typnamespace::regnamespace || '.'
                                   END || format_type(a.atttypid, a.atttypmod),
                      'has_plain_user_type', t.oid >= 16384 AND t.typtype IN ('b', 'e') AND t.typelem = 0,
                      'not_null', a.attnotnull,
                      'collation', nullif(l.collname, 'default'),
                      'default_expression', kiloshard.format_expression(
                        coalesce(d.adbin, t.typdefaultbin), c.oid),
                      'generation', CASE WHEN a.attidentity = 'a' THEN 'IDENTITY_ALWAYS'
                                         WHEN a.attgenerated <> '' THEN 'COMPUTED'
                                         WHEN a.attidentity = 'd' THEN 'IDENTITY_BY_DEFAULT'
                                         WHEN e.sql LIKE 'nextval(%' AND e.sql = format(
                                                'nextval(%L::regclass)',
                                                pg_get_serial_sequence(c.oid::regclass::text, a.attname)::regclass)
                                           THEN 'IDENTITY_BY_DEFAULT'
                                         ELSE 'NONE' END))
             FROM pg_catalog.pg_attribute a
             JOIN pg_catalog.pg_type t ON t.oid = a.atttypid
             LEFT JOIN pg_catalog.pg_collation l ON l.oid = a.attcollation
             LEFT JOIN pg_catalog.pg_attrdef d ON d.adrelid = c.oid AND d.adnum = a.attnum
            CROSS JOIN LATERAL (SELECT pg_get_expr(coalesce(d.adbin, t.typdefaultbin), c.oid) AS sql) e
            WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
            ORDER BY a.attnum) AS attributes,
         ARRAY(
           SELECT json_build_object('name', relname, 'keys', keys, 'primary', indisprimary,
                                    'unique', indisunique AND is_plain AND indisvalid)
             FROM user_index
            WHERE indrelid = c.oid AND indpred IS NULL AND keys IS NOT NULL
              -- ON ONLY creates an invalid index, to which a dump attaches the partitions' indexes last.
              AND (indisvalid OR c.relkind = 'p' AND (NOT indisunique OR indisprimary AND kiloshard.has_keyed_partitions(c.oid)))
              AND relam = (SELECT oid FROM pg_catalog.pg_am WHERE amname = 'btree')
            ORDER BY relname) AS indexes,
         ARRAY(
           SELECT json_build_object(
                    'oid', indexrelid::int8, 'name', relname, 'file_node', relfilenode::int8,
                    'is_primary', indisprimary, 'is_immediate', indimmediate, 'nulls_distinct', NOT indnullsnotdistinct,
                    'expressions', kiloshard.format_expression(indexprs, c.oid),
                    'predicate', kiloshard.format_expression(indpred, c.oid),
                    'parts', parts)
             -- REINDEX CONCURRENTLY creates and drops invalid copies without the catalog lock.
             FROM user_index WHERE indrelid = c.oid AND indisunique AND (indisvalid OR c.relkind = 'p')
            ORDER BY relname) AS unique_keys,
         kiloshard.list_foreign_keys(c.oid) AS foreign_keys,
         ARRAY(
           SELECT json_build_object(
                    'name', tgname, 'function_oid', tgfoid::int8, 'function_name', proname,
                    'first_argument', split_part(encode(tgargs, 'escape'), E'\\000', 1),
                    'is_row_level', tgtype & 1 <> 0, 'type', tgtype, 'definition', pg_get_triggerdef(t.oid),
                    'precedes_insert', tgtype & 6 = 6, 'precedes_update', tgtype & 18 = 18,
                    'has_guard', pg_get_triggerdef(t.oid) ~ 'kiloshard\.applies_copy', 'fires_on_replica', tgenabled <> 'O')
             FROM user_trigger t JOIN pg_catalog.pg_proc p ON p.oid = tgfoid
            WHERE tgrelid = c.oid ORDER BY tgname) AS triggers,
         ARRAY(
           SELECT json_build_object('name', conname, 'numbers', coalesce(conkey, '{}'),
                                    'expression', kiloshard.format_expression(conbin, c.oid))
             FROM pg_catalog.pg_constraint WHERE conrelid = c.oid AND contype = 'c') AS checks,
         ARRAY(
           SELECT unnest(CASE WHEN confupdtype IN ('n', 'd') THEN conkey ELSE coalesce(confdelsetcols, conkey) END)
             FROM pg_catalog.pg_constraint
            WHERE conrelid = c.oid AND (confupdtype IN ('n', 'd') OR confdeltype IN ('n', 'd'))) AS assigned_numbers,
         ARRAY(
           SELECT refobjsubid FROM pg_catalog.pg_depend
            WHERE refclassid = c.tableoid AND refobjid = c.oid
              AND CASE classid
                WHEN c.tableoid THEN EXISTS (
                  SELECT FROM pg_catalog.pg_index WHERE indexrelid = objid AND (indisunique OR indisexclusion))
                WHEN 'pg_catalog.pg_constraint'::regclass THEN EXISTS (
                  SELECT FROM pg_catalog.pg_constraint k WHERE k.oid = objid AND contype NOT IN ('c', 'n'))
                WHEN 'pg_catalog.pg_attrdef'::regclass THEN deptype = 'n' END) AS constrained_numbers
    FROM pg_catalog.pg_class c
    JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
   WHERE c.oid >= 16384 AND n.nspname <> 'kiloshard' AND c.relkind IN ('r', 'p', 'm', 'f') /* scope */
   ORDER BY n.nspname, c.relname
)
SELECT json_build_object('relations', coalesce(json_agg(relation), '[]'),
                         'views', ARRAY(
                           SELECT json_build_object(
                                    'name', json_build_object('schema', nspname, 'name', relname),
                                    'query', kiloshard.format_view(c.oid),
                                    'accepts_writes', coalesce(reloptions::text, '') !~ 'check_option'
                                      AND NOT EXISTS (SELECT FROM pg_catalog.pg_attrdef WHERE adrelid = c.oid),
                                    -- The operators that the view uses more often than its text qualifies them.
                                    'operator_schemas', ARRAY(
                                      SELECT s.nspname FROM pg_catalog.pg_rewrite r
                                        JOIN pg_catalog.pg_depend d ON (classid, objid) = (r.tableoid, r.oid)
                                        JOIN pg_catalog.pg_operator o ON (refclassid, refobjid) = (o.tableoid, o.oid)
                                        JOIN pg_catalog.pg_namespace s ON s.oid = oprnamespace
                                       WHERE ev_class = c.oid AND oprname = '=' AND s.nspname <> 'pg_catalog'
                                       GROUP BY s.nspname
                                      HAVING sum(regexp_count(ev_action::text, ':opno ' || o.oid || ' '))
                                               >= cardinality(string_to_array(kiloshard.format_view(c.oid),
                                                                              'OPERATOR(' || quote_ident(s.nspname) || '.=)'))
                                       ORDER BY 1))
                             FROM other_relation c
                             JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
                            WHERE c.oid >= 16384 AND nspname <> 'kiloshard' AND relkind = 'v'),
                         'time_type_names', ARRAY(
                           SELECT unnest(ARRAY[typname::text, '_' || typname]) FROM (
                             SELECT oid, typname FROM derived_type WHERE typtype <> 'b'
                              UNION ALL SELECT reltype, relname FROM other_relation WHERE relkind = 'c') t
                            WHERE CASE WHEN oid >= 16384 THEN kiloshard.contains_type(oid, '^(date|time)') END ORDER BY oid),
                         'check_definitions', ARRAY(SELECT definition FROM user_check),
                         'time_parsing_check_names', ARRAY(
                           SELECT conname FROM user_check
                            WHERE definition ~ '\m((jsonb?_)?populate_record|(date|time\w*|record|array|domain|(multi)?range)_in)"?\('
                               -- Only a cast through text has these three fields in sequence. Each
                               -- lookup of the client's time is one such cast.
                               OR regexp_count(definition, '''kiloshard\.\w+_time''::[\w".]+, true') < (
                                    SELECT count(*) FROM regexp_matches(conbin::text,
                                             ':resulttype (\d+) :resultcollid \d+ :coerceformat', 'g') m
                                     WHERE kiloshard.contains_type(m[1]::oid, '^(date|time)'))),
                         'time_checks', json_build_object(
                           'table_names', ARRAY(SELECT DISTINCT relname FROM time_checked_table
                                                  JOIN pg_catalog.pg_class USING (oid) ORDER BY 1),
                           'type_names', ARRAY(SELECT typname FROM time_checked_type JOIN pg_catalog.pg_type USING (oid)
                                                UNION SELECT name FROM time_routine WHERE NOT is_trigger ORDER BY 1)),
                         'routines', ARRAY(SELECT to_json(routine) FROM routine ORDER BY name, signature),
                         'routine_uses', ARRAY(
                           SELECT json_build_object(
                                    'name', r.name, 'user', pg_describe_object(classid, objid, objsubid),
                                    'default_table_oid', coalesce(adrelid::int8, 0))
                             FROM routine r
                             JOIN pg_catalog.pg_depend ON refclassid = 'pg_catalog.pg_proc'::regclass AND refobjid = r.oid::oid
                             LEFT JOIN pg_catalog.pg_attrdef d ON (d.tableoid, d.oid) = (classid, objid)
                            WHERE NOT r.is_trigger
                              AND classid NOT IN ('pg_catalog.pg_proc'::regclass, 'pg_catalog.pg_rewrite'::regclass)),
                         'sequence_names', ARRAY(SELECT relname FROM other_relation WHERE relkind = 'S'),
                         'domain_defaults', ARRAY(
                           SELECT json_build_object(
                                    'name', name, 'expression', kiloshard.format_expression(typdefaultbin, 0))
                             FROM derived_type t
                             JOIN pg_catalog.pg_namespace n ON n.oid = typnamespace,
                                  LATERAL (SELECT ARRAY[nspname, typname]
                                           UNION ALL SELECT ARRAY[typname] WHERE pg_type_is_visible(t.oid)) s(name)
                            WHERE t.oid >= 16384 AND typdefaultbin IS NOT NULL),
                         'target_oid', coalesce(to_regclass($1)::oid::int8, 0),
                         'parent_oid', coalesce(to_regclass($2)::oid::int8, 0),
                         'settings', (SELECT json_object_agg(name, current_setting(name)) FROM string_to_table(
                           'search_path timezone timezone_abbreviations datestyle intervalstyle xmloption', ' ') name),
                         'is_owner', current_user = 'kiloshard',
                         'uses_row_types', kiloshard.uses_row_types(),
                         'is_restoring_dump', NOT current_setting('check_function_bodies')::boolean)
  FROM relation
