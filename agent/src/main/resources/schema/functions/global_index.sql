-- Refuses a row whose entry in a global index might not fit in a B-tree page.
CREATE OR REPLACE FUNCTION kiloshard.reject_entry_size(byte_count int4, max_byte_count int4) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RAISE program_limit_exceeded USING
    MESSAGE = pg_catalog.format('the entry of a global index has %s bytes, and the maximum is %s', byte_count, max_byte_count),
    HINT = 'Remove long columns from the index.';
END
$$;

-- Runs store_sql with the parameter entries, of which some have a key that its domain now rejects,
-- or belong to a dropped or detached partition and are skipped.
CREATE OR REPLACE FUNCTION kiloshard.store_unchecked_entries(entries text, store_sql text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  entry_table CONSTANT regclass = substring(store_sql FROM 'INSERT INTO (\S+)');
BEGIN
  PERFORM kiloshard.suspend_value_checks();
  IF pg_partition_root(entry_table) IS NOT NULL THEN
    EXECUTE format('SELECT ARRAY(SELECT e FROM unnest($1::%s[]) e WHERE %s)::text', entry_table, (
        SELECT coalesce(string_agg(coalesce(pg_get_partition_constraintdef(relid), 'true'), ' OR '), 'false')
          FROM pg_partition_tree(entry_table) WHERE isleaf))
       INTO entries USING entries;
  END IF;
  EXECUTE store_sql USING entries;
END
$$;

-- Must be volatile: the version must be read after the caller has acquired its table locks.
CREATE OR REPLACE FUNCTION kiloshard.check_catalog_version(expected_version int8) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT version FROM kiloshard.catalog) > expected_version THEN
    RAISE serialization_failure USING MESSAGE = pg_catalog.format('catalog version %s is outdated', expected_version);
  END IF;
END
$$;

-- Returns the partition key of relation in the column names of an entry table, or NULL if it has none.
CREATE OR REPLACE FUNCTION kiloshard.format_entry_partition_key(relation regclass, key_names text[]) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  strategy CONSTANT text = split_part(pg_get_partkeydef(relation), ' ', 1);
  names CONSTANT text[] = ARRAY(
    SELECT attname FROM pg_partitioned_table, unnest(partattrs::int2[]) WITH ORDINALITY k(number, position), pg_attribute
     WHERE partrelid = relation AND attrelid = relation AND attnum = number ORDER BY position);
BEGIN
  IF pg_get_partkeydef(relation) <> format('%s (%s)', strategy, (SELECT string_agg(quote_ident(name), ', ') FROM unnest(names) name))
     OR NOT names <@ key_names THEN
    RAISE feature_not_supported USING
      MESSAGE = format('a global index is not supported with the partition key of table %s', relation),
      HINT = 'Partition by columns of the primary key, without a collation or an operator class.';
  END IF;
  RETURN strategy || (SELECT ' (' || string_agg('key_' || array_position(key_names, name) - 1, ', ') || ')' FROM unnest(names) name);
END
$$;

-- Gives the entry table of a global index one partition for each partition of root, with the same
-- bounds. The argument of a partition's TRUNCATE trigger names its entries, which survives renames.
CREATE OR REPLACE FUNCTION kiloshard.update_entry_partitions(
  root regclass, entry_table_name text, key_names text[], storage_options text, catalog_version int8) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET datestyle = ISO SET intervalstyle = postgres
SET extra_float_digits = 3 SET client_min_messages = warning AS $$
DECLARE
  entry_table CONSTANT regclass = 'kiloshard_claims.' || entry_table_name;
  trigger_name CONSTANT name = entry_table_name || '_truncate';
  item record;
  partition_count int4 = 0;
  entries text;
  parent_entries regclass;
  default_entries regclass;
BEGIN
  FOR item IN
    SELECT tgrelid::regclass FROM pg_trigger WHERE tgname = trigger_name AND pg_partition_root(tgrelid) IS DISTINCT FROM root
  LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', trigger_name, item.tgrelid);
  END LOOP;
  FOR entries IN
    SELECT relname::text FROM pg_class WHERE relispartition AND relkind IN ('r', 'p')
       AND relnamespace = 'kiloshard_claims'::regnamespace AND starts_with(relname, entry_table_name || '_')
    EXCEPT
    SELECT split_part(encode(tgargs, 'escape'), E'\\000', 1) FROM pg_trigger WHERE tgname = trigger_name
  LOOP
    EXECUTE 'DROP TABLE IF EXISTS kiloshard_claims.' || entries;
  END LOOP;
  FOR item IN
    SELECT c.oid::regclass, inhparent, relkind, pg_get_expr(relpartbound, c.oid) AS bound
      FROM pg_class c JOIN pg_inherits ON inhrelid = c.oid
     WHERE relkind IN ('r', 'p') AND pg_partition_root(c.oid) = root
       AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = trigger_name)
     ORDER BY (SELECT count(*) FROM pg_partition_ancestors(c.oid)), c.oid::regclass::text COLLATE "C"
  LOOP
    partition_count = partition_count + 1;
    entries = format('%s_%s_%s', entry_table_name, catalog_version, partition_count);
    parent_entries = coalesce((SELECT 'kiloshard_claims.' || split_part(encode(tgargs, 'escape'), E'\\000', 1) FROM pg_trigger
                                WHERE tgrelid = item.inhparent AND tgname = trigger_name)::regclass, entry_table);
    default_entries = (SELECT nullif(partdefid, 0) FROM pg_partitioned_table WHERE partrelid = parent_entries);
    -- The default partition has no row within the new bounds, but can have outdated entries.
    IF default_entries IS NOT NULL THEN
      EXECUTE format('LOCK TABLE %s', default_entries);
      EXECUTE format('DELETE FROM %s e WHERE (SELECT %s FROM (SELECT %s) t)', default_entries,
                     pg_get_partition_constraintdef(item.oid),
                     (SELECT string_agg(format('e.key_%s AS %I', position - 1, name), ', ')
                        FROM unnest(key_names) WITH ORDINALITY k(name, position)));
    END IF;
    -- Unlike PARTITION OF, ATTACH does not block the statements on the other partitions.
    EXECUTE format('CREATE TABLE kiloshard_claims.%s (LIKE %s) %s', entries, entry_table,
                   coalesce('PARTITION BY ' || kiloshard.format_entry_partition_key(item.oid, key_names),
                            'WITH (' || storage_options || ')'));
    EXECUTE format('ALTER TABLE kiloshard_claims.%s %s', entries, (
      SELECT string_agg(format('ALTER %I SET STATISTICS 0', attname), ', ') FROM pg_attribute
       WHERE attrelid = entry_table AND attname ~ '^(key|value)_'));
    EXECUTE format('ALTER TABLE %s ATTACH PARTITION kiloshard_claims.%s %s', parent_entries, entries, item.bound);
    EXECUTE format('CREATE TRIGGER %I BEFORE TRUNCATE ON %s EXECUTE FUNCTION %s(%L)', trigger_name, item.oid, entry_table, entries);
    EXECUTE format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER %I', item.oid, trigger_name);
  END LOOP;
END
$$;
