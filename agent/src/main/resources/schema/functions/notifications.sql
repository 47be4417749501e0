-- Replaces pg_notify in trigger functions, because PREPARE TRANSACTION refuses a transaction that has notified.
-- The queue consists of transaction-local settings, so it follows savepoints and exception blocks. Each is a chunk
-- of JSON lines, which keeps the cost of an append constant. The proxy sets kiloshard.notify_statement to the
-- statement's number in each transaction whose queue it will take.
CREATE OR REPLACE FUNCTION kiloshard.queue_notification(channel text, payload text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  statement_number CONSTANT integer = nullif(current_setting('kiloshard.notify_statement', true), '');
  chunk_count integer = coalesce(nullif(current_setting('kiloshard.notify_chunk_count', true), ''), '0');
  chunk text = current_setting('kiloshard.notify_chunk_' || chunk_count, true);
  line CONSTANT text = json_build_array(statement_number, channel, coalesce(payload, ''))::text || E'\n';
BEGIN
  IF coalesce(channel, '') = '' THEN
    RAISE invalid_parameter_value USING MESSAGE = 'channel name cannot be empty';
  ELSIF octet_length(channel) > 63 THEN
    RAISE invalid_parameter_value USING MESSAGE = 'channel name too long';
  ELSIF octet_length(payload) > 7999 THEN
    RAISE invalid_parameter_value USING MESSAGE = 'payload string too long';
  ELSIF statement_number IS NULL THEN
    -- WHEN OTHERS does not catch this condition.
    RAISE assert_failure USING MESSAGE = 'a trigger cannot notify in this statement',
      HINT = 'Send the write through a proxy, in a statement that names the table.';
  END IF;
  IF strpos(chunk COLLATE "C", E'\n' || line) > 0 THEN
    RETURN;
  END IF;
  IF chunk_count = 0 OR octet_length(chunk) > 8192 THEN
    IF chunk_count = 2048 THEN
      RAISE program_limit_exceeded USING MESSAGE = 'the notifications of a transaction exceed 16 MiB',
        HINT = 'Use smaller transactions, or one notification for many rows.';
    END IF;
    chunk_count = set_config('kiloshard.notify_chunk_count', (chunk_count + 1)::text, true);
    chunk = E'\n';
  END IF;
  chunk = set_config('kiloshard.notify_chunk_' || chunk_count, chunk || line, true);
END
$$;

-- Returns the queue's lines as one JSON array for each chunk, and makes later notifications of the transaction fail.
CREATE OR REPLACE FUNCTION kiloshard.take_notifications() RETURNS SETOF text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM set_config('kiloshard.notify_statement', '', true);
  FOR index IN 1..coalesce(nullif(current_setting('kiloshard.notify_chunk_count', true), ''), '0')::integer LOOP
    RETURN NEXT '[' || replace(btrim(current_setting('kiloshard.notify_chunk_' || index), E'\n'), E'\n', ',') || ']';
  END LOOP;
END
$$;
