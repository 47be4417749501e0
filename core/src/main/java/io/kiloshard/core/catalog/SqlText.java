package io.kiloshard.core.catalog;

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
}
