package io.kiloshard.proxy.activity;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Encodes the rows of {@code pg_stat_activity} as one literal of type {@code bigint[]} for each
 * column, in which a text is its index in the array {@code texts}. Most sessions share their
 * statements, so this is a fifth of the size of one object for each row.
 */
final class SessionColumns {
  private static final List<String> NAMES =
      List.of(
          "pid",
          "usename",
          "application_name",
          "client_addr",
          "client_port",
          "backend_start",
          "xact_start",
          "query_start",
          "state_change",
          "wait_event_type",
          "wait_event",
          "state",
          "query_id",
          "query",
          "backend_type",
          "proxy",
          "shards",
          "wait_shard");

  private final List<StringBuilder> columns =
      Stream.generate(StringBuilder::new).limit(NAMES.size()).toList();
  private final Map<String, Integer> indexesByText = new LinkedHashMap<>();

  /** Each field of {@code row} is an integer, a text, null or missing. */
  void addRow(ObjectNode row) {
    for (int index = 0; index < NAMES.size(); index++) {
      StringBuilder column = columns.get(index);
      column.append(column.isEmpty() ? "" : ",");
      JsonNode value = row.path(NAMES.get(index));
      if (value.isTextual()) {
        column.append(indexesByText.computeIfAbsent(value.textValue(), _ -> indexesByText.size()));
      } else if (value.isNumber()) {
        column.append(value.longValue());
      } else {
        column.append("NULL");
      }
    }
  }

  void writeTo(ObjectNode target) {
    for (int index = 0; index < NAMES.size(); index++) {
      target.put(NAMES.get(index), "{" + columns.get(index) + "}");
    }
    indexesByText.keySet().forEach(target.putArray("texts")::add);
  }
}
