package io.kiloshard.core.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.kiloshard.core.file.DurableFiles;
import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.yaml.snakeyaml.error.MarkedYAMLException;

/** Reads and writes a {@link ClusterConfig} as YAML. */
public final class ConfigFile {
  private static final String DATA_DIRECTORY_KEY = "data_directory";
  private static final YAMLMapper MAPPER =
      Json.configureRecordMapping(YAMLMapper.builder())
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
          .build();

  private ConfigFile() {}

  /**
   * Reads {@code file}. A relative path is resolved against the file's directory.
   *
   * @throws ConfigException with the line and key of the first invalid entry
   */
  public static ClusterConfig readConfig(Path file) throws IOException {
    String text = Files.readString(file);
    try {
      if (!MAPPER.readTree(text).isObject()) {
        throw new ConfigException("", file + ":1: the file must contain a YAML mapping");
      }
      // Binding keeps the text of each string. A parsed tree holds the password 012345 as 5349.
      ObjectNode root = MAPPER.valueToTree(MAPPER.readValue(text, ClusterConfig.class));
      resolvePath(root, DATA_DIRECTORY_KEY, file);
      for (String key : List.of("certificate_file", "key_file", "ca_file")) {
        resolvePath(root.path("tls"), key, file);
      }
      return MAPPER.treeToValue(root, ClusterConfig.class);
    } catch (JsonMappingException e) {
      String pointer = getPointer(e);
      throw new ConfigException(
          pointer,
          "%s:%d: %s: %s".formatted(file, findLine(text, pointer), pointer, describeError(e)));
    } catch (JsonProcessingException e) {
      // SnakeYAML's full message quotes the line, which may hold a secret.
      String problem =
          e.getCause() instanceof MarkedYAMLException cause
              ? cause.getProblem()
              : e.getOriginalMessage();
      int line = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
      throw new ConfigException("", "%s:%d: %s".formatted(file, line, problem));
    }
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

  private static String getPointer(JsonMappingException error) {
    String pointer =
        error.getPath().stream()
            .map(
                step -> "/" + (step.getFieldName() == null ? step.getIndex() : step.getFieldName()))
            .collect(Collectors.joining());
    if (error.getCause() instanceof ConfigException cause) {
      return pointer + "/" + cause.getPointer();
    }
    if (error instanceof InvalidFormatException format && format.getTargetType() == Setting.class) {
      return pointer + "/" + format.getValue();
    }
    return pointer;
  }

  private static String describeError(JsonMappingException error) {
    if (error.getCause() instanceof ConfigException cause) {
      return String.valueOf(cause.getMessage());
    }
    return switch (error) {
      case UnrecognizedPropertyException unknown ->
          "unknown key; expected one of " + unknown.getKnownPropertyIds();
      case InvalidFormatException format when format.getTargetType().isEnum() ->
          "'%s' is not one of %s"
              .formatted(
                  format.getValue(), Arrays.toString(format.getTargetType().getEnumConstants()));
      case InvalidFormatException format ->
          "'%s' is not a valid %s"
              .formatted(format.getValue(), format.getTargetType().getSimpleName());
      default -> "the value is empty or has the wrong type";
    };
  }

  /** Returns the line of {@code pointer} or, if that key is absent, of its nearest ancestor. */
  private static int findLine(String text, String pointer) throws IOException {
    int line = 1;
    int matchLength = 0;
    try (JsonParser parser = MAPPER.createParser(text)) {
      while (parser.nextToken() != null) {
        String current = parser.getParsingContext().pathAsPointer().toString();
        if (current.length() > matchLength && (pointer + "/").startsWith(current + "/")) {
          matchLength = current.length();
          line = parser.currentTokenLocation().getLineNr();
        }
      }
    }
    return line;
  }
}
