package io.kiloshard.sql.copy;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.copy.CopyOptions.Format;
import io.kiloshard.sql.copy.CopyOptions.Header;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;

/** Validates COPY options. Each is removed once it is used, so any that remains does not apply. */
final class CopyOptionsBuilder {
  private static final Set<String> UTF8_NAMES = Set.of("utf8", "utf-8", "unicode");

  /** These characters have a meaning after a backslash in the text format. */
  private static final String RESERVED_TEXT_DELIMITERS = "\\.abcdefghijklmnopqrstuvwxyz0123456789";

  private final LinkedHashMap<String, List<String>> arguments = new LinkedHashMap<>();

  /** The arguments are empty for an option without a value, and for {@code FORCE_QUOTE *}. */
  void addOption(String name, List<String> optionArguments) {
    if (arguments.put(name, optionArguments) != null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
    }
  }

  /** No row is loaded with FREEZE, which only saves later vacuum work. */
  boolean removeFreeze() {
    List<String> values = arguments.remove("freeze");
    return values != null && values.stream().noneMatch(value -> value.matches("(?i)false|off|0"));
  }

  CopyOptions buildOptions(boolean isInput) {
    Format format = removeFormat();
    String encoding = removeText("encoding", "utf8");
    if (!UTF8_NAMES.contains(encoding.toLowerCase(Locale.ROOT))) {
      throw SqlException.unsupported(
          "COPY with encoding \"" + encoding + "\" is not supported", "Convert the data to UTF8.");
    }
    boolean isCsv = format == Format.CSV;
    boolean hasLines = format != Format.BINARY;
    char quote = isCsv ? removeCharacter("quote", '"') : '"';
    var options =
        new CopyOptions(
            format,
            hasLines ? removeCharacter("delimiter", isCsv ? ',' : '\t') : '\t',
            hasLines ? removeText("null", isCsv ? "" : "\\N") : "",
            hasLines ? removeHeader(isInput) : Header.ABSENT,
            quote,
            isCsv ? removeCharacter("escape", quote) : quote,
            List.<String>of().equals(arguments.get("force_quote")),
            isCsv && !isInput
                ? Objects.requireNonNullElse(arguments.remove("force_quote"), List.of())
                : List.of(),
            isCsv && isInput ? removeColumns("force_not_null") : List.of(),
            isCsv && isInput ? removeColumns("force_null") : List.of());
    if (!arguments.isEmpty()) {
      throw SqlException.unsupported(
          "option \"%s\" is not supported in COPY %s with format %s"
              .formatted(arguments.firstEntry().getKey(), isInput ? "FROM" : "TO", format),
          "Remove the option.");
    }
    checkSpecialCharacters(options);
    return options;
  }

  private static void checkSpecialCharacters(CopyOptions options) {
    String delimiterAndNull = options.delimiter() + options.nullText();
    if (delimiterAndNull.contains("\n") || delimiterAndNull.contains("\r")) {
      throw createValueError("COPY delimiter and null representation cannot contain a line break");
    }
    if (options.format() == Format.TEXT
        && RESERVED_TEXT_DELIMITERS.indexOf(options.delimiter()) >= 0) {
      throw createValueError("COPY delimiter cannot be \"" + options.delimiter() + '"');
    }
    if (options.nullText().indexOf(options.delimiter()) >= 0) {
      throw createValueError("COPY delimiter must not appear in the NULL specification");
    }
    if (options.format() == Format.CSV && delimiterAndNull.indexOf(options.quote()) >= 0) {
      throw createValueError(
          "COPY quote must not be the delimiter or appear in the NULL specification");
    }
  }

  private Format removeFormat() {
    String name = removeText("format", "text");
    return switch (name) {
      case "text" -> Format.TEXT;
      case "csv" -> Format.CSV;
      case "binary" -> Format.BINARY;
      default -> throw createValueError("COPY format \"" + name + "\" not recognized");
    };
  }

  private Header removeHeader(boolean isInput) {
    if (arguments.remove("header", List.of())) {
      return Header.PRESENT;
    }
    String value = removeText("header", "false").toLowerCase(Locale.ROOT);
    if (value.equals("match") && !isInput) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot use \"match\" with HEADER in COPY TO");
    }
    return switch (value) {
      case "match" -> Header.MATCH;
      case "true", "on", "1" -> Header.PRESENT;
      case "false", "off", "0" -> Header.ABSENT;
      default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "header requires a Boolean value or \"match\"");
    };
  }

  private List<String> removeColumns(String name) {
    List<String> columns = arguments.remove(name);
    if (columns != null && (columns.isEmpty() || columns.contains("*"))) {
      throw SqlException.unsupported(
          "COPY option \"" + name + "\" is supported only with column names",
          "List the columns in parentheses.");
    }
    return columns == null ? List.of() : columns;
  }

  private char removeCharacter(String name, char defaultValue) {
    String value = removeText(name, String.valueOf(defaultValue));
    if (value.length() != 1 || value.charAt(0) > Byte.MAX_VALUE) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "COPY " + name + " must be a single one-byte character");
    }
    return value.charAt(0);
  }

  private String removeText(String name, String defaultValue) {
    List<String> values = arguments.remove(name);
    if (values != null && values.size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, name + " requires a parameter");
    }
    return values == null ? defaultValue : values.getFirst();
  }

  private static SqlException createValueError(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
