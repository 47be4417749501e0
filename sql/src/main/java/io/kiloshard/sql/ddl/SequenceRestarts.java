package io.kiloshard.sql.ddl;

import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.TokenCursor;

/**
 * Adapts a change of a sequence's bounds to the shards without the home bucket. PostgreSQL checks
 * new bounds against the sequence's position, which is meaningless on those shards.
 */
public final class SequenceRestarts {
  private SequenceRestarts() {}

  /** Adds RESTART wherever {@code sql} changes the bounds of a sequence without one. */
  public static String addRestarts(String sql) {
    var cursor = new TokenCursor(sql);
    boolean isSequence = cursor.acceptTokens("alter", "sequence");
    if (!isSequence && !cursor.acceptTokens("alter", "table")) {
      return sql;
    }
    var splicer = new Splicer(sql);
    cursor.acceptTokens("if", "exists");
    cursor.acceptTokens("only");
    cursor.acceptTokens("(");
    cursor.expectQualifiedName();
    cursor.acceptTokens(")");
    cursor.acceptTokens("*");
    do {
      boolean hasOptions =
          isSequence ? !cursor.isAtAny("rename", "owner", "set") : acceptIdentityColumn(cursor);
      int optionsStart = cursor.getPreviousEnd();
      boolean needsRestart = scanOptions(cursor);
      if (hasOptions && needsRestart) {
        splicer.insertText(optionsStart, " RESTART ");
      }
    } while (cursor.acceptTokens(","));
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  private static boolean acceptIdentityColumn(TokenCursor cursor) {
    if (!cursor.acceptTokens("alter")) {
      return false;
    }
    cursor.acceptTokens("column");
    cursor.expectIdentifier();
    return cursor.isAt("set") && !cursor.peek(1).value().matches("data|default|expression");
  }

  /** Advances to the end of the action. Returns whether it has new bounds and no RESTART. */
  private static boolean scanOptions(TokenCursor cursor) {
    boolean hasBounds = false;
    boolean hasRestart = false;
    while (!cursor.isAtEnd() && !cursor.isAt(",")) {
      hasBounds |= cursor.isAtAny("minvalue", "maxvalue", "as");
      hasRestart |= cursor.isAt("restart");
      if (cursor.acceptTokens("owned", "by")) {
        cursor.expectQualifiedName();
      } else {
        cursor.skipBalanced();
      }
    }
    return hasBounds && !hasRestart;
  }
}
