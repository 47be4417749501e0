package io.kiloshard.sql.rewrite;

import io.kiloshard.sql.lexer.Token;
import io.kiloshard.sql.lexer.TokenCursor;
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
    return CallReplacer.replaceAll(
        sql, tokens, (name, cursor) -> replaceCall(name, cursor, parameterNumber));
  }

  private static @Nullable String replaceCall(Token name, TokenCursor cursor, int parameterNumber) {
    if (name.is(".")) {
      cursor.next();
    } else if (name.isIdentifier() && NAMES.contains(name.value()) && cursor.acceptTokens("(")) {
      return "kiloshard.%s($%d, ".formatted(name.value(), parameterNumber);
    }
    return null;
  }
}
