package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.lexer.Lexer;
import io.kiloshard.sql.lexer.Token;
import io.kiloshard.sql.lexer.TokenCursor;
import io.kiloshard.sql.lexer.TokenKind;
import io.kiloshard.sql.model.Assignment;
import io.kiloshard.sql.model.Expression;
import io.kiloshard.sql.model.Span;
import io.kiloshard.sql.model.Splicer;
import io.kiloshard.sql.model.Statement;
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

  /**
   * Writes out each SET column = DEFAULT whose default uses the time. Returns null if none does.
   */
  public static @Nullable String expandAssignedDefaults(String sql, Statement write, Table table) {
    var splicer = new Splicer(sql);
    for (Assignment assignment : write.getAssignments()) {
      for (int index = 0; index < assignment.columns().size(); index++) {
        String expression =
            table
                .findColumn(assignment.columns().get(index))
                .map(Column::defaultExpression)
                .orElse("");
        if (assignment.findValue(index) instanceof Expression.DefaultValue value
            && usesStartTime(expression, Lexer.tokenize(expression))) {
          splicer.replaceSpan(value.span(), expression);
        }
      }
    }
    String expanded = splicer.renderSpan(new Span(0, sql.length()));
    return expanded.equals(sql) ? null : expanded;
  }

  /** Tests whether {@code sql} reads the start time of the transaction or of the statement. */
  public static boolean usesStartTime(String sql, List<Token> tokens) {
    return replaceCalls(sql, tokens, 1) != null || replaceStatementTime(sql, tokens, 1) != null;
  }

  /** Returns the rewritten text, or null if the statement does not use the transaction's time. */
  public static @Nullable String replaceCalls(String sql, List<Token> tokens, int parameterNumber) {
    return replaceCalls(sql, tokens, "$" + parameterNumber);
  }

  /**
   * Replaces the calls by {@code time}, the SQL of a timestamptz. Returns null if there is none.
   */
  public static @Nullable String replaceCalls(String sql, List<Token> tokens, String time) {
    return CallReplacer.replaceAll(sql, tokens, (name, cursor) -> replaceCall(name, cursor, time));
  }

  /** Replaces {@code statement_timestamp()} by a parameter. Returns null if there is no call. */
  public static @Nullable String replaceStatementTime(
      String sql, List<Token> tokens, int parameterNumber) {
    return CallReplacer.replaceAll(
        sql,
        tokens,
        (name, cursor) ->
            name.isIdentifier()
                    && name.value().equals("statement_timestamp")
                    && cursor.acceptTokens("(", ")")
                ? "kiloshard.statement_timestamp($" + parameterNumber + "::timestamptz)"
                : null);
  }

  private static @Nullable String replaceCall(Token name, TokenCursor cursor, String time) {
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
    return type == null ? null : "kiloshard.%s(%s::%s)".formatted(name.value(), time, type);
  }
}
