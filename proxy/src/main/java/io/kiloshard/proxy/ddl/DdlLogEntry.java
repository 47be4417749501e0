package io.kiloshard.proxy.ddl;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.SessionSettings;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The statements of one schema change, which a new shard replays under the same settings. */
record DdlLogEntry(
    int formatVersion, long catalogVersion, Map<String, String> settings, List<String> statements) {
  private static final int FORMAT_VERSION = 1;

  /** The settings that can change what a statement defines. */
  private static final Set<String> RECORDED_SETTINGS =
      Set.of(
          "search_path",
          "timezone",
          "datestyle",
          "intervalstyle",
          "array_nulls",
          "check_function_bodies",
          "transform_null_equals");

  DdlLogEntry {
    Json.checkFormatVersion("a DDL log entry", formatVersion, FORMAT_VERSION);
  }

  static DdlLogEntry createEntry(
      long catalogVersion, SessionSettings settings, List<String> statements) {
    var recorded = new TreeMap<>(settings.getValues());
    String text = String.join(";", statements).toLowerCase(Locale.ROOT);
    // ADD COLUMN evaluates a default such as current_setting('app.tenant') even in an empty table.
    recorded
        .keySet()
        .removeIf(
            name -> !(name.contains(".") ? text.contains(name) : RECORDED_SETTINGS.contains(name)));
    return new DdlLogEntry(FORMAT_VERSION, catalogVersion, recorded, statements);
  }
}
