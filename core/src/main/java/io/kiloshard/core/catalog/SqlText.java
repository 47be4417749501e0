package io.kiloshard.core.catalog;

import static java.util.stream.Collectors.joining;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Quotes names and values for generated SQL, and finds names in it. */
public final class SqlText {
  /** PostgreSQL truncates an identifier to 63 bytes, at the start of a character. */
  private static final int MIN_TRUNCATED_NAME_BYTES = 60;

  private static final Pattern LIST_ELEMENT = Pattern.compile("(?:\"[^\"]*+\")++|[^,\\s]++");

  private SqlText() {}

  /** Returns the elements of a valid {@code searchPath}, with their quotes. */
  public static Stream<String> splitSearchPath(String searchPath) {
    return LIST_ELEMENT.matcher(searchPath).results().map(MatchResult::group);
  }

  /** Errs on the side of true. {@code text} is in lower case, and may have escaped identifiers. */
  public static boolean containsName(String text, String name) {
    String word = name.toLowerCase(Locale.ROOT).replace("\"", "\"\"");
    return text.contains("u&\"")
        || text.contains(word)
            && (name.getBytes(StandardCharsets.UTF_8).length >= MIN_TRUNCATED_NAME_BYTES
                || Pattern.compile("(?<!\\w)" + Pattern.quote(word) + "(?!\\w)")
                    .matcher(text)
                    .find());
  }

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
