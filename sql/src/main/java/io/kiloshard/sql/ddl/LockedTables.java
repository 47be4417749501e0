package io.kiloshard.sql.ddl;

import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;

/** Finds the tables that a TRUNCATE, DROP TABLE or CREATE INDEX names. */
public final class LockedTables {
  private LockedTables() {}

  /** Returns the parts of each name. A syntax error is left to PostgreSQL. */
  public static List<List<String>> listNames(String sql) {
    var cursor = new TokenCursor(sql);
    if (cursor.acceptTokens("truncate")) {
      cursor.acceptTokens("table");
    } else if (cursor.acceptTokens("drop", "table")) {
      cursor.acceptTokens("if", "exists");
    } else if (cursor.acceptTokens("create", "index")
        || cursor.acceptTokens("create", "unique", "index")) {
      while (!cursor.isAtEnd() && !cursor.acceptTokens("on")) {
        cursor.next();
      }
    } else {
      return List.of();
    }
    return parseNames(cursor);
  }

  /** As {@link #listNames}, for the indexes of a DROP INDEX. */
  public static List<List<String>> listDroppedIndexNames(String sql) {
    var cursor = new TokenCursor(sql);
    if (!cursor.acceptTokens("drop", "index")) {
      return List.of();
    }
    cursor.acceptTokens("if", "exists");
    return parseNames(cursor);
  }

  private static List<List<String>> parseNames(TokenCursor cursor) {
    var names = new ArrayList<List<String>>();
    do {
      cursor.acceptTokens("only");
      if (cursor.peek().isIdentifier()) {
        names.add(cursor.expectQualifiedName());
      }
      cursor.acceptTokens("*");
    } while (cursor.acceptTokens(","));
    return names;
  }
}
