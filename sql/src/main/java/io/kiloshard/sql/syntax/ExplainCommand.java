package io.kiloshard.sql.syntax;

import io.kiloshard.core.error.SqlException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An EXPLAIN command and the text of the statement that it explains. */
public record ExplainCommand(boolean analyzes, String statement) {
  /** Returns null if the tokens are not an EXPLAIN. Options that only add detail are ignored. */
  public static @Nullable ExplainCommand parseCommand(String sql, List<Token> tokens) {
    var cursor = new TokenCursor(sql, tokens);
    if (!cursor.acceptTokens("explain")) {
      return null;
    }
    boolean analyzes = cursor.acceptAny("analyze", "analyse");
    cursor.acceptTokens("verbose");
    if (Stream.of("select", "with", "values", "table", "(").noneMatch(cursor.peek(1)::is)
        && cursor.acceptTokens("(")) {
      do {
        if (cursor.acceptAny("analyze", "analyse")) {
          analyzes = parseFlag(cursor);
        } else if (cursor.acceptAny(
            "verbose", "costs", "settings", "buffers", "wal", "timing", "summary")) {
          parseFlag(cursor);
        } else {
          parseFormat(cursor);
        }
      } while (cursor.acceptTokens(","));
      cursor.expectTokens(")");
    }
    if (cursor.isAtEnd() || cursor.isAtAny("explain", "copy", "call")) {
      throw cursor.createSyntaxError();
    }
    return new ExplainCommand(analyzes, sql.substring(cursor.peek().start()));
  }

  private static boolean parseFlag(TokenCursor cursor) {
    if (cursor.isAtAny(",", ")")) {
      return true;
    }
    if (!cursor.peek().value().matches("(?i)true|on|1|false|off|0")) {
      throw cursor.createSyntaxError();
    }
    return cursor.next().value().matches("(?i)true|on|1");
  }

  private static void parseFormat(TokenCursor cursor) {
    cursor.expectTokens("format");
    String format = cursor.next().value();
    if (!format.equalsIgnoreCase("text")) {
      throw SqlException.unsupported(
          "EXPLAIN format " + format + " is not supported", "Use FORMAT text.");
    }
  }
}
