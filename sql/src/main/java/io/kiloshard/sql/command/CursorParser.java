package io.kiloshard.sql.command;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;

/** Parses DECLARE, FETCH and MOVE after their first keyword. */
final class CursorParser {
  private CursorParser() {}

  static Command parseDeclare(TokenCursor cursor) {
    String name = cursor.expectIdentifier();
    boolean isBinary = false;
    while (!cursor.acceptTokens("cursor")) {
      isBinary |= cursor.isAt("binary");
      // SCROLL is accepted because only a backward FETCH needs it, and that is refused.
      if (!cursor.acceptAny("binary", "insensitive", "asensitive", "scroll")) {
        cursor.expectTokens("no", "scroll");
      }
    }
    boolean isHoldable =
        !cursor.acceptTokens("without", "hold") && cursor.acceptTokens("with", "hold");
    cursor.expectTokens("for");
    if (!cursor.isAtAny("select", "values", "with", "table", "(")) {
      throw cursor.createSyntaxError();
    }
    return new Command.Declare(name, isBinary, isHoldable, CommandParser.consumeRemainder(cursor));
  }

  static Command parseFetch(TokenCursor cursor, boolean isMove) {
    long rowCount = 1;
    boolean isNameNext = cursor.peek(1).kind() == TokenKind.END;
    if (!isNameNext && !cursor.acceptTokens("next")) {
      cursor.acceptTokens("forward");
      rowCount = parseRowCount(cursor);
    }
    cursor.acceptAny("from", "in");
    return new Command.Fetch(cursor.expectIdentifier(), rowCount, isMove);
  }

  private static long parseRowCount(TokenCursor cursor) {
    if (cursor.acceptTokens("all")) {
      return Long.MAX_VALUE;
    }
    long rowCount = 1;
    if (cursor.peek().kind() == TokenKind.NUMBER) {
      if (!cursor.peek().value().matches("[0-9]{1,18}")) {
        throw cursor.createSyntaxError();
      }
      rowCount = Long.parseLong(cursor.next().value());
    }
    if (rowCount == 0
        || cursor.isAtAny("-", "prior", "first", "last", "absolute", "relative", "backward")) {
      throw SqlException.unsupported(
          "cursors can only move forward",
          "Use FETCH FORWARD with a positive count, or keyset paging to read backward.");
    }
    return rowCount;
  }
}
