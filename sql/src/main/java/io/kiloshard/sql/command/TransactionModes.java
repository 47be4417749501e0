package io.kiloshard.sql.command;

import io.kiloshard.sql.syntax.TokenCursor;
import org.jspecify.annotations.Nullable;

/**
 * The modes of BEGIN or SET TRANSACTION; null if the statement omits one. The isolation level is
 * spelled as SHOW prints it.
 */
public record TransactionModes(
    @Nullable String isolationLevel, @Nullable Boolean isReadOnly, @Nullable Boolean isDeferrable) {
  static TransactionModes parse(TokenCursor cursor) {
    String isolationLevel = null;
    Boolean isReadOnly = null;
    Boolean isDeferrable = null;
    while (!cursor.isAtEnd() && !cursor.isAt(";")) {
      if (cursor.acceptTokens("isolation", "level")) {
        isolationLevel = parseIsolationLevel(cursor);
      } else if (cursor.acceptTokens("read", "only")) {
        isReadOnly = true;
      } else if (cursor.acceptTokens("read", "write")) {
        isReadOnly = false;
      } else {
        isDeferrable = !cursor.acceptTokens("not");
        cursor.expectTokens("deferrable");
      }
      cursor.acceptTokens(",");
    }
    return new TransactionModes(isolationLevel, isReadOnly, isDeferrable);
  }

  private static String parseIsolationLevel(TokenCursor cursor) {
    if (cursor.acceptTokens("serializable")) {
      return "serializable";
    }
    if (cursor.acceptTokens("repeatable", "read")) {
      return "repeatable read";
    }
    if (cursor.acceptTokens("read", "uncommitted")) {
      return "read uncommitted";
    }
    cursor.expectTokens("read", "committed");
    return "read committed";
  }
}
