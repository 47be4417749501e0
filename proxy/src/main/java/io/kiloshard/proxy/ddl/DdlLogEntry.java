package io.kiloshard.proxy.ddl;

import io.kiloshard.core.json.Json;
import io.kiloshard.core.shard.SessionSettings;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The statements of one schema change, which a new shard replays under the same settings. */
record DdlLogEntry(
    int formatVersion, long catalogVersion, Map<String, String> settings, List<String> statements) {
  private static final int FORMAT_VERSION = 1;

  /**
   * Beside {@link ShardSchema#settings}, these can change what a statement defines or evaluates.
   */
  private static final Set<String> RECORDED_SETTINGS =
      Set.of(
          "array_nulls",
          "bytea_output",
          "default_text_search_config",
          "extra_float_digits",
          "lc_monetary",
          "check_function_bodies",
          "transform_null_equals");

  private static final Pattern FROM_CURRENT = Pattern.compile("\\bfrom\\s+current\\b");

  DdlLogEntry {
    Json.checkFormatVersion("a DDL log entry", formatVersion, FORMAT_VERSION);
  }

  /**
   * {@code effectiveSettings} include the defaults, which can differ when the entry is replayed.
   */
  static DdlLogEntry createEntry(
      long catalogVersion,
      SessionSettings settings,
      Map<String, String> effectiveSettings,
      List<String> statements) {
    var recorded = new TreeMap<>(settings.getValues());
    String text = String.join(";", statements).toLowerCase(Locale.ROOT);
    boolean storesSettings = FROM_CURRENT.matcher(text).find();
    // ADD COLUMN evaluates a default even in an empty table, and its function can read any custom
    // setting. A function's SET ... FROM CURRENT stores any setting.
    recorded
        .keySet()
        .removeIf(
            name ->
                !(name.contains(".")
                    || RECORDED_SETTINGS.contains(name)
                    || storesSettings && text.contains(name)));
    recorded.putAll(effectiveSettings);
    return new DdlLogEntry(FORMAT_VERSION, catalogVersion, recorded, statements);
  }
}
