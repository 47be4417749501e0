-- Functions that the proxy's rewrites of client statements call. They need no privilege.

-- Wraps each assignment to a shard key, a routing ID or the primary key of a reference table.
CREATE FUNCTION kiloshard.keep_key(old_value anycompatible, new_value anycompatible, column_name text)
RETURNS anycompatible LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  IF new_value IS DISTINCT FROM old_value THEN
    RAISE feature_not_supported USING
      MESSAGE = format('changing column "%s" is not supported, because it locates the row',
                       column_name),
      HINT = 'Delete the row and insert it with the new value, in one transaction.';
  END IF;
  RETURN old_value;
END
$$;

-- Identity functions that give the transaction's start time, a parameter, its original column name.
DO $$
DECLARE
  function_name text;
BEGIN
  FOREACH function_name IN ARRAY ARRAY['now', 'transaction_timestamp', 'current_timestamp',
                                       'localtimestamp', 'current_date', 'current_time', 'localtime']
  LOOP
    EXECUTE format('CREATE FUNCTION kiloshard.%I(anyelement) RETURNS anyelement
                    LANGUAGE sql IMMUTABLE PARALLEL SAFE AS ''SELECT $1''', function_name);
  END LOOP;
END
$$;
