package io.kiloshard.sql.rewrite;

import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Redirects built-in functions to those of the same name in schema {@code kiloshard}. Most take a
 * parameter with state that one shard lacks as their first argument.
 */
public final class RedirectedFunctions {
  private static final Set<String> SIZE_NAMES =
      Set.of(
          "pg_relation_size",
          "pg_table_size",
          "pg_indexes_size",
          "pg_total_relation_size",
          "pg_database_size");

  private static final Set<String> ADVISORY_LOCK_NAMES =
      Set.of(
          "pg_advisory_xact_lock",
          "pg_advisory_xact_lock_shared",
          "pg_try_advisory_xact_lock",
          "pg_try_advisory_xact_lock_shared");

  private static final Set<String> DEFINITION_NAMES = Set.of("pg_get_constraintdef", "pg_get_expr");

  private RedirectedFunctions() {}

  /** Returns the rewritten text, or null if the statement calls no size function. */
  public static @Nullable String replaceSizeCalls(
      String sql, List<Token> tokens, int parameterNumber) {
    return replaceCalls(SIZE_NAMES, sql, tokens, "$" + parameterNumber + ", ");
  }

  /**
   * Returns the rewritten text, or null if the statement takes no transaction-level advisory lock.
   */
  public static @Nullable String replaceAdvisoryLockCalls(
      String sql, List<Token> tokens, int parameterNumber) {
    return replaceCalls(ADVISORY_LOCK_NAMES, sql, tokens, "$" + parameterNumber + ", ");
  }

  /** Returns the rewritten text, or null if no call needs just another schema. */
  public static @Nullable String replacePlainCalls(String sql, List<Token> tokens) {
    // A subscriber passes the row filter of a published table to pg_get_expr.
    boolean listsTables = tokens.stream().anyMatch(token -> token.is("pg_get_publication_tables"));
    return replaceCalls(
        listsTables
            ? Set.of("setval", "pg_get_publication_tables", "pg_get_expr")
            : Set.of("setval"),
        sql,
        tokens,
        "");
  }

  /** Returns the rewritten text, or null if no call can print an index. */
  static @Nullable String replaceIndexDefinitionCalls(String sql, List<Token> tokens) {
    return replaceCalls(Set.of("pg_get_indexdef"), sql, tokens, "");
  }

  /** Returns the rewritten text, or null if no call can print a CHECK constraint. */
  static @Nullable String replaceDefinitionCalls(String sql, List<Token> tokens) {
    return replaceCalls(DEFINITION_NAMES, sql, tokens, "");
  }

  private static @Nullable String replaceCalls(
      Set<String> names, String sql, List<Token> tokens, String argumentPrefix) {
    return CallReplacer.replaceAll(
        sql, tokens, (name, cursor) -> replaceCall(names, name, cursor, argumentPrefix));
  }

  private static @Nullable String replaceCall(
      Set<String> names, Token name, TokenCursor cursor, String argumentPrefix) {
    if (name.is(".")) {
      cursor.next();
    } else if (name.isIdentifier() && names.contains(name.value()) && cursor.acceptTokens("(")) {
      return "kiloshard." + name.value() + "(" + argumentPrefix;
    }
    return null;
  }
}
