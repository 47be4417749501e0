package io.kiloshard.sql.rewrite;

import static java.util.Objects.requireNonNullElse;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@code now()} and its relatives by one timestamptz parameter, because each shard starts
 * its part of a transaction at another time. The parameter is wrapped in an identity function of
 * the original name, which keeps implicit column names and which PostgreSQL inlines.
 */
public final class TransactionTime {
  private static final Map<String, String> KEYWORD_TYPES =
      Map.of(
          "current_timestamp", "timestamptz",
          "localtimestamp", "timestamp",
          "current_date", "date",
          "current_time", "timetz",
          "localtime", "time");

  private TransactionTime() {}

  /** Tests whether the column's default may read the start time of the transaction or statement. */
  public static boolean hasTimeDefault(Column column) {
    String sql = column.defaultExpression();
    if (sql == null || column.generation() == Column.Generation.COMPUTED) {
      return false;
    }
    List<Token> tokens = Lexer.tokenize(sql);
    return replaceCalls(sql, tokens, 1) != null
        || replaceStatementTime(sql, tokens, 1) != null
        || tokens.stream().anyMatch(token -> token.is("age"));
  }

  /** Returns the rewritten text, or null if the statement does not use the transaction's time. */
  public static @Nullable String replaceCalls(String sql, List<Token> tokens, int parameterNumber) {
    return replaceCalls(sql, tokens, "$" + parameterNumber);
  }

  /**
   * Replaces the calls by {@code time}, the SQL of a timestamptz. Returns null if there is none.
   */
  private static @Nullable String replaceCalls(String sql, List<Token> tokens, String time) {
    return CallReplacer.replaceAll(sql, tokens, (name, cursor) -> replaceCall(name, cursor, time));
  }

  /** Replaces {@code statement_timestamp()} by a parameter. Returns null if there is no call. */
  public static @Nullable String replaceStatementTime(
      String sql, List<Token> tokens, int parameterNumber) {
    return replaceStatementCalls(sql, tokens, "$" + parameterNumber);
  }

  /** Replaces the calls that read either start time by its value in {@code times}. */
  public static String substituteTimes(String sql, StartTimes times) {
    String timedSql =
        requireNonNullElse(
            replaceCalls(sql, Lexer.tokenize(sql), formatLiteral(times.transactionMicros())), sql);
    return requireNonNullElse(
        replaceStatementCalls(
            timedSql, Lexer.tokenize(timedSql), formatLiteral(times.statementMicros())),
        timedSql);
  }

  private static String formatLiteral(long unixMicros) {
    return "'" + StartTimes.formatTime(unixMicros) + "'::timestamptz";
  }

  private static @Nullable String replaceStatementCalls(
      String sql, List<Token> tokens, String time) {
    return CallReplacer.replaceAll(
        sql,
        tokens,
        (name, cursor) ->
            acceptStatementTimeCall(name, cursor)
                ? "kiloshard.statement_timestamp(" + time + "::timestamptz)"
                : null);
  }

  private static @Nullable String replaceCall(Token name, TokenCursor cursor, String time) {
    String type = acceptCall(name, cursor);
    return type == null ? null : "kiloshard.%s(%s::%s)".formatted(name.value(), time, type);
  }

  /** If {@code name} starts a call of {@code statement_timestamp}, consumes the rest of it. */
  public static boolean acceptStatementTimeCall(Token name, TokenCursor cursor) {
    return name.isIdentifier()
        && name.value().equals("statement_timestamp")
        && cursor.acceptTokens("(", ")");
  }

  /**
   * If {@code name} starts a call that reads the transaction's time, consumes the rest of it and
   * returns its type.
   */
  public static @Nullable String acceptCall(Token name, TokenCursor cursor) {
    String type = name.kind() == TokenKind.WORD ? KEYWORD_TYPES.get(name.value()) : null;
    if (type != null && cursor.isAt("(")) {
      type += '(' + cursor.peek(1).value() + ')';
      cursor.skipBalanced();
    } else if (name.isIdentifier()
        && (name.value().equals("now") || name.value().equals("transaction_timestamp"))
        && cursor.acceptTokens("(", ")")) {
      type = "timestamptz";
    } else if ((name.is("as") || name.is(".")) && cursor.peek().isIdentifier()) {
      cursor.next();
    }
    return type;
  }
}
