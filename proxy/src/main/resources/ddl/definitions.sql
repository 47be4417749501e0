-- Describes each user object in one line, for SchemaComparison. Of an expression it has only the
-- string constants, which a setting can change. PostgreSQL prints the rest differently after a dump
-- and restore, and in another major version.
WITH user_object AS (
  SELECT tableoid AS classid, oid FROM pg_class WHERE relowner = 'kiloshard'::regrole
   UNION ALL SELECT tableoid, oid FROM pg_type WHERE typowner = 'kiloshard'::regrole AND typtype IN ('d', 'e')
   UNION ALL SELECT tableoid, oid FROM pg_proc WHERE proowner = 'kiloshard'::regrole
  EXCEPT SELECT classid, objid FROM pg_depend WHERE deptype = 'e'
), relation AS (
  SELECT c.* FROM pg_class c JOIN user_object o ON (o.classid, o.oid) = (c.tableoid, c.oid)
), user_type AS (
  SELECT t.* FROM pg_type t JOIN user_object o ON (o.classid, o.oid) = (t.tableoid, t.oid)
), definition(name, properties, expression) AS (
  SELECT 'relation ' || oid::regclass,
         concat_ws(' ', relkind, pg_get_expr(relpartbound, oid),
                   (SELECT 'of ' || min(inhparent::regclass::text) FROM pg_inherits WHERE inhrelid = oid)),
         CASE relkind WHEN 'v' THEN pg_get_viewdef(oid) WHEN 'p' THEN pg_get_partkeydef(oid) END
    FROM relation WHERE relkind IN ('r', 'p', 'v', 'c')
   UNION ALL
  SELECT format('column %s.%I', attrelid::regclass, attname),
         concat_ws(' ', CASE WHEN NOT relispartition THEN rank() OVER (PARTITION BY attrelid ORDER BY attnum) END,
                   format_type(atttypid, atttypmod), nullif(attcollation, 0)::regcollation,
                   CASE WHEN attnotnull THEN 'not null' END, nullif(attgenerated, '')),
         pg_get_expr(adbin, adrelid)
    FROM relation r JOIN pg_attribute ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped
    LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
   WHERE relkind IN ('r', 'p', 'c')
   UNION ALL
  SELECT format('constraint %I of %s', conname, coalesce(nullif(conrelid, 0)::regclass::text, contypid::regtype::text)),
         concat_ws(' ', contype, nullif(confrelid, 0)::regclass), pg_get_constraintdef(oid)
    FROM pg_constraint
   WHERE contype IN ('c', 'f', 'x') AND conparentid = 0
     AND (conrelid IN (SELECT oid FROM relation) OR contypid IN (SELECT oid FROM user_type))
   UNION ALL
  -- Other indexes change no answer, and an unfinished build is not in the log.
  -- The name is left out, because LIKE also copies the invalid twin that a failed REINDEX leaves.
  SELECT 'unique index of ' || indrelid::regclass,
         ARRAY(SELECT attname FROM unnest(indkey::int2[]) WITH ORDINALITY k(number, position)
                 LEFT JOIN pg_attribute ON (attrelid, attnum) = (indrelid, number) ORDER BY position)::text,
         concat(pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid))
    FROM pg_index JOIN relation r ON r.oid = indexrelid
   WHERE indisunique AND indisvalid AND NOT relispartition AND NOT starts_with(relname, $1)
     AND relnamespace <> 'pg_toast'::regnamespace
   UNION ALL
  SELECT format('trigger %I of %s', tgname, tgrelid::regclass), concat_ws(' ', tgfoid::regproc, tgenabled),
         pg_get_triggerdef(oid)
    FROM pg_trigger WHERE NOT tgisinternal AND tgrelid IN (SELECT oid FROM relation)
   UNION ALL
  SELECT 'sequence ' || seqrelid::regclass, concat_ws(' ', seqstart, seqincrement, seqmin, seqmax, seqcycle), NULL
    FROM pg_sequence WHERE seqrelid IN (SELECT oid FROM relation)
   UNION ALL
  SELECT 'type ' || t.oid::regtype,
         CASE typtype WHEN 'd' THEN format_type(typbasetype, typtypmod)
              ELSE ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)::text END,
         pg_get_expr(typdefaultbin, 0)
    FROM user_type t
   UNION ALL
  SELECT 'function ' || p.oid::regprocedure, prorettype::regtype::text,
         concat(pg_get_function_arguments(p.oid), pg_get_function_sqlbody(p.oid))
    FROM pg_proc p JOIN user_object o ON (o.classid, o.oid) = (p.tableoid, p.oid)
)
SELECT name || ': ' || concat_ws(' ', properties, (
         SELECT string_agg(constant[1], ' ')
           FROM regexp_matches(kiloshard.restore_time_calls(expression), '"[^"]*"|(''[^'']*'')', 'g') constant))
  FROM definition
