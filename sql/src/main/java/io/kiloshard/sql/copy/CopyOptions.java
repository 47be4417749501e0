package io.kiloshard.sql.copy;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.SqlText;
import java.util.List;

/** The options of a COPY, with the defaults of its format filled in. */
public record CopyOptions(
    Format format,
    char delimiter,
    String nullText,
    Header header,
    char quote,
    char escape,
    boolean forceQuoteAll,
    List<String> forceQuote,
    List<String> forceNotNull,
    List<String> forceNull) {
  /** The value of FORMAT. */
  public enum Format {
    TEXT,
    CSV,
    BINARY
  }

  /** The value of HEADER. */
  public enum Header {
    ABSENT,
    PRESENT,
    MATCH
  }

  public CopyOptions withNullText(String text) {
    return new CopyOptions(
        format,
        delimiter,
        text,
        header,
        quote,
        escape,
        forceQuoteAll,
        forceQuote,
        forceNotNull,
        forceNull);
  }

  public boolean isBinary() {
    return format == Format.BINARY;
  }

  /** Returns the option list with which a shard reads the data rows, which have no header line. */
  public String formatInputOptions() {
    var sql = new StringBuilder("(FORMAT ").append(format);
    if (format != Format.BINARY) {
      sql.append(", DELIMITER ").append(SqlText.quoteLiteral(String.valueOf(delimiter)));
      sql.append(", NULL ").append(SqlText.quoteLiteral(nullText));
    }
    if (format == Format.CSV) {
      sql.append(", QUOTE ").append(SqlText.quoteLiteral(String.valueOf(quote)));
      sql.append(", ESCAPE ").append(SqlText.quoteLiteral(String.valueOf(escape)));
      sql.append(formatColumnOption("FORCE_NOT_NULL", forceNotNull));
      sql.append(formatColumnOption("FORCE_NULL", forceNull));
    }
    return sql.append(')').toString();
  }

  private static String formatColumnOption(String name, List<String> columns) {
    return columns.isEmpty()
        ? ""
        : columns.stream()
            .map(SqlText::quoteIdentifier)
            .collect(joining(", ", ", " + name + " (", ")"));
  }
}
