package io.kiloshard.sql.command;

import io.kiloshard.sql.lexer.TokenCursor;
import org.jspecify.annotations.Nullable;

/**
 * The modes of BEGIN or SET TRANSACTION; null if the statement omits one. The isolation level is
 * spelled as SHOW prints it.
 */
public record TransactionModes(@Nullable String isolationLevel, @Nullable Boolean isReadOnly) {
  static TransactionModes parse(TokenCursor cursor) {
    String isolationLevel = null;
    Boolean isReadOnly = null;
    while (!cursor.isAtEnd() && !cursor.isAt(";")) {
      if (cursor.accept("isolation", "level")) {
        isolationLevel = parseIsolationLevel(cursor);
      } else if (cursor.accept("read", "only")) {
        isReadOnly = true;
      } else if (cursor.accept("read", "write")) {
        isReadOnly = false;
      } else {
        // DEFERRABLE only trades a serialization failure for a wait, so it is accepted unused.
        cursor.accept("not");
        cursor.expectTokens("deferrable");
      }
      cursor.accept(",");
    }
    return new TransactionModes(isolationLevel, isReadOnly);
  }

  private static String parseIsolationLevel(TokenCursor cursor) {
    if (cursor.accept("serializable")) {
      return "serializable";
    }
    if (cursor.accept("repeatable", "read")) {
      return "repeatable read";
    }
    if (cursor.accept("read", "uncommitted")) {
      return "read uncommitted";
    }
    cursor.expectTokens("read", "committed");
    return "read committed";
  }
}
