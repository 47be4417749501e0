package io.kiloshard.sql.rewrite;

import io.kiloshard.sql.lexer.Token;
import io.kiloshard.sql.lexer.TokenCursor;
import io.kiloshard.sql.model.Span;
import io.kiloshard.sql.model.Splicer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Redirects {@code pg_table_size} and its relatives to functions that read the whole cluster's
 * sizes from a parameter.
 */
public final class SizeFunctions {
  private static final Set<String> NAMES =
      Set.of(
          "pg_relation_size",
          "pg_table_size",
          "pg_indexes_size",
          "pg_total_relation_size",
          "pg_database_size");

  private SizeFunctions() {}

  /** Returns the rewritten text, or null if the statement calls no size function. */
  public static @Nullable String replaceCalls(String sql, List<Token> tokens, int parameterNumber) {
    var splicer = new Splicer(sql);
    var cursor = new TokenCursor(sql, tokens);
    boolean isChanged = false;
    while (!cursor.isAtEnd()) {
      int start = cursor.peek().start();
      cursor.accept("pg_catalog", ".");
      Token name = cursor.next();
      if (name.is(".")) {
        cursor.next();
      } else if (name.isIdentifier() && cursor.isAt("(") && NAMES.contains(name.value())) {
        splicer.replace(
            new Span(start, cursor.next().end()),
            "kiloshard.%s($%d, ".formatted(name.value(), parameterNumber));
        isChanged = true;
      }
    }
    return isChanged ? splicer.render(new Span(0, sql.length())) : null;
  }
}
