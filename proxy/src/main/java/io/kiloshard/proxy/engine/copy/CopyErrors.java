package io.kiloshard.proxy.engine.copy;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives the errors of a COPY FROM the line numbers of the client's input. */
final class CopyErrors {
  private static final char CONTEXT_FIELD = 'W';
  private static final Pattern LINE = Pattern.compile(", line (\\d{1,18})");

  private CopyErrors() {}

  /** Adds a context to an error that the proxy has found. */
  static SqlException addLine(SqlException error, Table table, long lineNumber) {
    return error.withField(
        CONTEXT_FIELD,
        "COPY "
            + table.name().name()
            + ", line "
            + lineNumber
            + error.getFields().getOrDefault(CONTEXT_FIELD, ""));
  }

  /** Sets the part of the context that {@link #addLine} puts after the line number. */
  static SqlException addColumn(SqlException error, String columnName) {
    return error.withField(CONTEXT_FIELD, ", column " + columnName);
  }

  /**
   * Translates the line number of a shard that has received the rows at {@code rowIndexes}. They
   * are empty if a redirect has made them unknown.
   */
  static SqlException translateLine(
      SqlException error, CopyCodec codec, CopyReader.Batch batch, int[] rowIndexes) {
    Matcher match = LINE.matcher(error.getFields().getOrDefault(CONTEXT_FIELD, ""));
    if (!match.find()) {
      return error;
    }
    if (rowIndexes.length == 0) {
      return error.withField(CONTEXT_FIELD, match.replaceFirst(""));
    }
    // PostgreSQL counts its first row as one line, because it does not know the line ending yet.
    long remainingLines = Long.parseLong(match.group(1)) - 1;
    int position = 0;
    while (remainingLines > 0 && position + 1 < rowIndexes.length) {
      int rowIndex = rowIndexes[++position];
      remainingLines -=
          codec.countLines(batch.data(), batch.getStart(rowIndex), batch.getEnd(rowIndex));
    }
    return error.withField(
        CONTEXT_FIELD, match.replaceFirst(", line " + batch.lineNumbers()[rowIndexes[position]]));
  }
}
