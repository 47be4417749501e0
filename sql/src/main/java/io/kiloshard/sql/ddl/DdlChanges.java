package io.kiloshard.sql.ddl;

import io.kiloshard.core.shard.InternalCall;
import io.kiloshard.sql.syntax.TokenCursor;

/** Classifies schema statements by what an open cursor can notice of them. */
public final class DdlChanges {
  private DdlChanges() {}

  /**
   * Tests whether {@code sql} can change a user's function, or the rows that a name in it reads.
   */
  public static boolean mayChangeFunctionResults(String sql) {
    // The lexer refuses that comment.
    if (sql.startsWith(InternalCall.MARKER)) {
      return false;
    }
    var cursor = new TokenCursor(sql);
    if (cursor.isAt("truncate")
        || cursor.isAt("create", "or", "replace")
            && !cursor.peek(4).value().startsWith("kiloshard")) {
      return true;
    }
    if (cursor.acceptTokens("drop")) {
      return !cursor.isAtAny("index", "trigger");
    }
    if (!cursor.acceptTokens("alter")) {
      return false;
    }
    for (; !cursor.isAtEnd(); cursor.next()) {
      if (cursor.isAt("rename") || cursor.isAt("set", "schema") || changesColumnType(cursor)) {
        return true;
      }
    }
    return false;
  }

  private static boolean changesColumnType(TokenCursor cursor) {
    int distance = cursor.peek(1).is("column") ? 3 : 2;
    return cursor.isAt("set", "data", "type")
        || cursor.isAt("alter") && cursor.peek(distance).is("type");
  }
}
