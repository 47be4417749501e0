-- Text that reads back as the identical value. PostgreSQL's own output drops an XML declaration and
-- the parentheses of "a & (b & c)", in COPY and in logical decoding alike.

CREATE OR REPLACE FUNCTION kiloshard.has_inexact_output(value_type regtype) RETURNS boolean STABLE
RETURN kiloshard.contains_type(value_type, '^(xml|tsquery)$');

-- Parenthesizes every operator. The binary form lists the nodes in prefix order, right operand first.
CREATE OR REPLACE FUNCTION kiloshard.format_tsquery(query tsquery) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  bytes bytea = tsquerysend(query);
  byte_index integer = 4;
  lexeme_length integer;
  operator_code integer;
  nodes text[] = '{}';
  operands text[] = '{}';
  top integer = 0;
BEGIN
  WHILE byte_index < length(bytes) LOOP
    IF get_byte(bytes, byte_index) = 1 THEN
      lexeme_length = position('\x00'::bytea IN substr(bytes, byte_index + 4, 2048)) - 1;
      nodes = nodes || concat(
        '''', regexp_replace(convert_from(substr(bytes, byte_index + 4, lexeme_length), pg_client_encoding()),
                             '([''\\])', '\\\1', 'g'),
        ''':', repeat('*', get_byte(bytes, byte_index + 2)),
        (SELECT string_agg(chr(ascii('D') - bit_index), '') FROM generate_series(0, 3) bit_index
          WHERE get_byte(bytes, byte_index + 1) >> bit_index & 1 = 1));
      byte_index = byte_index + lexeme_length + 4;
    ELSE
      operator_code = get_byte(bytes, byte_index + 1);
      nodes = nodes || CASE operator_code
        WHEN 4 THEN concat('<', get_byte(bytes, byte_index + 2) * 256 + get_byte(bytes, byte_index + 3), '>')
        ELSE substr('!&|', operator_code, 1) END;
      byte_index = byte_index + CASE operator_code WHEN 4 THEN 4 ELSE 2 END;
    END IF;
  END LOOP;
  FOR node_index IN REVERSE cardinality(nodes)..1 LOOP
    IF starts_with(nodes[node_index], '''') THEN
      top = top + 1;
      operands[top] = nodes[node_index];
    ELSIF nodes[node_index] = '!' THEN
      operands[top] = '!(' || operands[top] || ')';
    ELSE
      top = top - 1;
      operands[top] = concat_ws(' ', '(', operands[top], nodes[node_index], operands[top + 1], ')');
    END IF;
  END LOOP;
  RETURN coalesce(operands[1], '');
END
$$;

-- Quotes an element of an array, a row or a range.
CREATE OR REPLACE FUNCTION kiloshard.quote_element(element text) RETURNS text IMMUTABLE STRICT
RETURN '"' || replace(replace(element, chr(92), repeat(chr(92), 2)), '"', chr(92) || '"') || '"';

-- The result reads back exactly under xmloption=content and the caller's lc_monetary.
CREATE OR REPLACE FUNCTION kiloshard.format_exact(value anyelement) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp SET datestyle = ISO
SET intervalstyle = postgres SET extra_float_digits = 3 SET standard_conforming_strings = on AS $$
DECLARE
  value_type pg_type;
  elements text[];
BEGIN
  IF pg_typeof(value) = 'xml'::regtype THEN
    RETURN value::text;
  ELSIF pg_typeof(value) = 'tsquery'::regtype THEN
    RETURN kiloshard.format_tsquery(value);
  END IF;
  SELECT * INTO value_type FROM pg_type WHERE oid = pg_typeof(value);
  IF value_type.typtype = 'e' OR NOT kiloshard.has_inexact_output(value_type.oid) THEN
    RETURN concat(value);
  ELSIF value_type.typtype = 'd' THEN
    EXECUTE format('SELECT ARRAY[kiloshard.format_exact($1::%s)]', value_type.typbasetype::regtype)
      INTO elements USING value;
    RETURN elements[1];
  ELSIF value_type.typtype = 'c' THEN
    EXECUTE (SELECT 'SELECT ARRAY['
                    || string_agg(format('kiloshard.quote_element(kiloshard.format_exact(($1).%I))', attname),
                                  ',' ORDER BY attnum) || ']'
               FROM pg_attribute WHERE attrelid = value_type.typrelid AND attnum > 0 AND NOT attisdropped)
      INTO elements USING value;
    RETURN '(' || array_to_string(elements, ',', '') || ')';
  ELSIF value_type.typtype = 'r' THEN
    RETURN CASE WHEN isempty(value) THEN 'empty' ELSE concat(
      CASE WHEN lower_inc(value) THEN '[' ELSE '(' END,
      kiloshard.quote_element(kiloshard.format_exact(lower(value))), ',',
      kiloshard.quote_element(kiloshard.format_exact(upper(value))),
      CASE WHEN upper_inc(value) THEN ']' ELSE ')' END) END;
  END IF;
  elements = ARRAY(SELECT kiloshard.format_exact(element) FROM (SELECT unnest(value)) s(element));
  IF value_type.typtype = 'm' OR cardinality(elements) = 0 THEN
    RETURN '{' || array_to_string(elements, ',') || '}';
  END IF;
  elements = ARRAY(SELECT coalesce(kiloshard.quote_element(element), 'NULL') FROM unnest(elements) element);
  FOR dimension IN REVERSE array_ndims(value)..1 LOOP
    elements = ARRAY(SELECT '{' || string_agg(element, ',' ORDER BY number) || '}'
                       FROM unnest(elements) WITH ORDINALITY s(element, number)
                      GROUP BY (number - 1) / array_length(value, dimension) ORDER BY min(number));
  END LOOP;
  RETURN array_dims(value) || '=' || elements[1];
END
$$;
