package io.kiloshard.core.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.kiloshard.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Reads and writes a {@link ClusterConfig} as YAML. */
public final class ConfigFile {
  private static final String DATA_DIRECTORY_KEY = "data_directory";
  private static final YAMLMapper MAPPER = YamlFile.MAPPER;

  private ConfigFile() {}

  /**
   * Reads {@code file}. A relative path is resolved against the file's directory.
   *
   * @throws ConfigException with the line and key of the first invalid entry
   */
  public static ClusterConfig readConfig(Path file) throws IOException {
    ObjectNode root = MAPPER.valueToTree(YamlFile.readValue(file, ClusterConfig.class));
    resolvePath(root, DATA_DIRECTORY_KEY, file);
    for (String key : List.of("certificate_file", "key_file", "ca_file")) {
      resolvePath(root.path("tls"), key, file);
    }
    return MAPPER.treeToValue(root, ClusterConfig.class);
  }

  /** Atomically writes {@code file}, readable only by its owner. */
  public static void writeConfig(Path file, ClusterConfig config) throws IOException {
    ObjectNode root = MAPPER.valueToTree(config);
    if (Path.of(config.dataDirectory()).equals(file.toAbsolutePath().getParent())) {
      // The directory stays valid when it is moved or copied.
      root.put(DATA_DIRECTORY_KEY, ".");
    }
    DurableFiles.writeAtomically(file, MAPPER.writeValueAsString(root));
  }

  private static void resolvePath(JsonNode section, String key, Path file) {
    if (section instanceof ObjectNode entries && entries.path(key).isTextual()) {
      entries.put(
          key,
          file.toAbsolutePath().resolveSibling(entries.path(key).asText()).normalize().toString());
    }
  }
}
