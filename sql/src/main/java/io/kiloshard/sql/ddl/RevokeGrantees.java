package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * The roles from which a REVOKE takes privileges.
 *
 * @param names empty for any other statement
 * @param listOffset the end of the keyword FROM in {@code sql}
 */
public record RevokeGrantees(String sql, List<String> names, int listOffset) {
  /** Leaves the report of a syntax error to the shards. */
  public static RevokeGrantees parseGrantees(String sql) {
    var cursor = new TokenCursor(sql);
    var names = new ArrayList<String>();
    if (!cursor.acceptTokens("revoke")
        || !skipPastKeyword(cursor, "on")
        || !skipPastKeyword(cursor, "from")) {
      return new RevokeGrantees(sql, names, 0);
    }
    int listOffset = cursor.getPreviousEnd();
    do {
      cursor.acceptTokens("group");
      if (cursor.peek().isIdentifier()) {
        names.add(cursor.next().value());
      }
    } while (cursor.acceptTokens(","));
    return new RevokeGrantees(sql, names, listOffset);
  }

  /** Returns the statement with {@code roleNames} as further grantees. */
  public String addGrantees(List<String> roleNames) {
    return "%s %s,%s"
        .formatted(
            sql.substring(0, listOffset),
            String.join(", ", roleNames.stream().map(SqlText::quoteIdentifier).toList()),
            sql.substring(listOffset));
  }

  /** After a dot, a reserved word is a name. */
  private static boolean skipPastKeyword(TokenCursor cursor, String keyword) {
    while (!cursor.isAtEnd()) {
      if (cursor.acceptTokens(keyword)) {
        return true;
      }
      if (cursor.next().is(".") && !cursor.isAtEnd()) {
        cursor.next();
      }
    }
    return false;
  }
}
