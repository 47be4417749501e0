package io.kiloshard.core.catalog;

import static java.util.stream.Collectors.joining;

import java.util.stream.Stream;

/** Quotes names and values for generated SQL. */
public final class SqlText {
  private SqlText() {}

  public static String quoteIdentifier(String identifier) {
    return '"' + identifier.replace("\"", "\"\"") + '"';
  }

  /** The result has the same meaning for either value of {@code standard_conforming_strings}. */
  public static String quoteLiteral(String value) {
    String quoted = "'" + value.replace("'", "''") + "'";
    return value.indexOf('\\') < 0 ? quoted : "E" + quoted.replace("\\", "\\\\");
  }

  /** Returns the quoted names in parentheses, or an empty string if there are none. */
  public static String formatColumnList(Stream<String> names) {
    String list = names.map(SqlText::quoteIdentifier).collect(joining(", "));
    return list.isEmpty() ? "" : '(' + list + ')';
  }

  /** Returns the text form of a one-dimensional array, to be passed as a parameter. */
  public static String formatArray(Stream<String> elements) {
    return elements
        .map(element -> '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(joining(",", "{", "}"));
  }
}
