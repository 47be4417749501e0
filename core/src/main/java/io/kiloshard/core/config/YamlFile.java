package io.kiloshard.core.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.kiloshard.core.json.Json;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * Reads a YAML file into a record. SnakeYAML resolves aliases and merge keys, which Jackson's
 * parser does not. Jackson then binds the expanded text, because a tree of values would hold the
 * password 012345 as the number 5349.
 */
public final class YamlFile {
  static final YAMLMapper MAPPER =
      Json.configureRecordMapping(YAMLMapper.builder())
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
          .build();

  private static final int MAX_VALUE_COUNT = 100_000;
  private static final int MAX_DEPTH = 20;

  private final Path file;
  private final Map<String, Integer> linesByPointer = new HashMap<>(Map.of("", 1));

  private YamlFile(Path file) {
    this.file = file;
  }

  /**
   * Returns the mapping in {@code file} as a {@code type}, whose components have snake_case keys.
   *
   * @throws ConfigException with the line and key of the first invalid entry
   */
  public static <T> T readValue(Path file, Class<T> type) throws IOException {
    return new YamlFile(file).bindValue(type);
  }

  private <T> T bindValue(Class<T> type) throws IOException {
    var options = new LoaderOptions();
    options.setMergeOnCompose(true);
    options.setMaxAliasesForCollections(MAX_VALUE_COUNT);
    var yaml = new Yaml(options, new DumperOptions());
    try (Reader reader = new UnicodeReader(Files.newInputStream(file))) {
      if (!(yaml.compose(reader) instanceof MappingNode root)) {
        throw createError("", "the file must contain a YAML mapping");
      }
      var text = new StringWriter();
      yaml.serialize(expandAliases(root, "", 0), text);
      return MAPPER.readValue(text.toString(), type);
    } catch (JsonMappingException e) {
      throw createError(getPointer(e), describeError(e));
    } catch (MarkedYAMLException e) {
      // The full message quotes the line, and an alias may be a password that lacks quotes.
      String problem =
          e.getProblem().startsWith("found undefined alias")
              ? "found an undefined alias; quote a value that starts with *"
              : e.getProblem();
      throw new ConfigException(
          "", "%s:%d: %s".formatted(file, e.getProblemMark().getLine() + 1, problem));
    } catch (YAMLException e) {
      throw new ConfigException("", file + " is not valid YAML in UTF-8: " + e.getMessage());
    }
  }

  /** Returns a copy of {@code node} in which no node occurs twice, and records its keys' lines. */
  private Node expandAliases(Node node, String pointer, int depth) {
    if (depth > MAX_DEPTH || linesByPointer.size() > MAX_VALUE_COUNT) {
      throw createError(
          "", "the file has over %d values or %d levels".formatted(MAX_VALUE_COUNT, MAX_DEPTH));
    }
    if (node.getTag().isSecondary()) {
      throw createError(pointer, "tags are not supported; quote a value that starts with !");
    }
    if (node instanceof ScalarNode scalar) {
      return new ScalarNode(node.getTag(), scalar.getValue(), null, null, scalar.getScalarStyle());
    }
    if (node instanceof SequenceNode sequence) {
      var items = new ArrayList<Node>();
      for (Node item : sequence.getValue()) {
        items.add(expandAliases(item, recordLine(pointer + "/" + items.size(), item), depth + 1));
      }
      return new SequenceNode(node.getTag(), items, DumperOptions.FlowStyle.BLOCK);
    }
    var entries = new ArrayList<NodeTuple>();
    for (NodeTuple entry : ((MappingNode) node).getValue()) {
      if (!(entry.getKeyNode() instanceof ScalarNode key)) {
        throw createError(pointer, "a key must be a string");
      }
      String child = recordLine(pointer + "/" + key.getValue().replace("/", "~1"), key);
      entries.add(
          new NodeTuple(
              expandAliases(key, child, depth),
              expandAliases(entry.getValueNode(), child, depth + 1)));
    }
    return new MappingNode(node.getTag(), entries, DumperOptions.FlowStyle.BLOCK);
  }

  private String recordLine(String pointer, Node node) {
    if (linesByPointer.put(pointer, node.getStartMark().getLine() + 1) != null) {
      throw createError(pointer, "duplicate key");
    }
    return pointer;
  }

  /** Names the line of {@code pointer} or, if that key is absent, of its nearest ancestor. */
  private ConfigException createError(String pointer, String problem) {
    String ancestor = pointer;
    while (!linesByPointer.containsKey(ancestor)) {
      ancestor = ancestor.substring(0, ancestor.lastIndexOf('/'));
    }
    String key = pointer.isEmpty() ? "" : pointer + ": ";
    return new ConfigException(
        pointer, "%s:%d: %s%s".formatted(file, linesByPointer.get(ancestor), key, problem));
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
}
