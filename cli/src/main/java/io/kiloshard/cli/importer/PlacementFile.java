package io.kiloshard.cli.importer;

import com.fasterxml.jackson.databind.JsonNode;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.config.YamlFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The placement of the imported tables. A table without an entry stays unsharded.
 *
 * @param tables by name, which may omit the schema {@code public}
 * @param skip the names of the tables, constraints and other objects that are not imported
 */
public record PlacementFile(Map<String, Entry> tables, List<String> skip) {
  /** The options of one table. */
  public record Entry(@Nullable String shardKey, @Nullable String parent, boolean reference) {}

  /** The form of a file that has only the entries of {@code tables}. */
  @SuppressWarnings("serial")
  static final class Entries extends LinkedHashMap<String, Entry> {}

  public PlacementFile {
    tables = Objects.requireNonNullElse(tables, Map.of());
    skip = Objects.requireNonNullElse(skip, List.of());
  }

  public static PlacementFile readFile(Path file) throws IOException {
    JsonNode root = YamlFile.readValue(file, JsonNode.class);
    return root.has("tables") || root.has("skip")
        ? YamlFile.readValue(file, PlacementFile.class)
        : new PlacementFile(YamlFile.readValue(file, Entries.class), List.of());
  }

  static TableName parseName(String name) {
    int dotIndex = name.indexOf('.');
    return dotIndex < 0
        ? new TableName("public", name)
        : new TableName(name.substring(0, dotIndex), name.substring(dotIndex + 1));
  }

  Optional<Entry> findEntry(TableName name) {
    return tables.entrySet().stream()
        .filter(entry -> parseName(entry.getKey()).equals(name))
        .map(Map.Entry::getValue)
        .findAny();
  }
}
