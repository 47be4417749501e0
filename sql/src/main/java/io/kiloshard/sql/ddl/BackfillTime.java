package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.sql.lexer.Lexer;
import io.kiloshard.sql.lexer.TokenCursor;
import io.kiloshard.sql.model.Span;
import io.kiloshard.sql.model.Splicer;
import io.kiloshard.sql.rewrite.TimeTextGuard;
import io.kiloshard.sql.rewrite.TransactionTime;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes ALTER TABLE fill existing rows with one {@code now()} on all shards. It replaces the calls
 * in USING clauses and in the defaults of added columns, and then restores those defaults.
 */
public final class BackfillTime {
  private final String sql;
  private final Catalog catalog;
  private final String timeLiteral;
  private final TokenCursor cursor;
  private final Splicer splicer;
  private final StringBuilder restoringActions = new StringBuilder();

  private BackfillTime(String sql, Catalog catalog, Instant time) {
    this.catalog = catalog;
    this.sql = sql;
    timeLiteral = "'" + time + "'::timestamptz";
    cursor = new TokenCursor(sql);
    splicer = new Splicer(sql);
  }

  /** Returns any statement other than ALTER TABLE unchanged. */
  public static String substituteTime(
      String sql, Catalog catalog, Instant time, Predicate<String> isExistingColumn) {
    var rewrite = new BackfillTime(sql, catalog, time);
    return rewrite.cursor.acceptTokens("alter", "table")
        ? rewrite.rewriteActions(isExistingColumn)
        : sql;
  }

  private String rewriteActions(Predicate<String> isExistingColumn) {
    cursor.acceptTokens("if", "exists");
    cursor.acceptTokens("only");
    cursor.expectQualifiedName();
    cursor.acceptTokens("*");
    do {
      if (cursor.acceptTokens("add")) {
        cursor.acceptTokens("column");
        boolean ifNotExists = cursor.acceptTokens("if", "not", "exists");
        String column = cursor.next().value();
        if (!(ifNotExists && isExistingColumn.test(column)) && skipPastKeyword("default")) {
          rewriteDefault(column);
        }
      } else if (cursor.acceptTokens("alter") && skipPastKeyword("using")) {
        rewriteExpression(expression -> TimeTextGuard.guardExpression(expression, catalog), ",");
      }
      skipUntilAny(",");
    } while (cursor.acceptTokens(","));
    return splicer.renderSpan(new Span(0, cursor.getPreviousEnd())) + restoringActions;
  }

  private void rewriteDefault(String column) {
    String expression =
        rewriteExpression(
            UnaryOperator.identity(),
            ",",
            "not",
            "null",
            "check",
            "unique",
            "primary",
            "references",
            "constraint",
            "collate");
    if (expression != null) {
      restoringActions.append(
          ", ALTER " + SqlText.quoteIdentifier(column) + " SET DEFAULT " + expression);
    }
  }

  /** Returns the original text if it had a call. */
  private @Nullable String rewriteExpression(UnaryOperator<String> guard, String... terminators) {
    int start = cursor.peek().start();
    cursor.skipBalanced();
    skipUntilAny(terminators);
    String expression = sql.substring(start, cursor.getPreviousEnd());
    String guarded = guard.apply(expression);
    String fixed =
        Objects.requireNonNullElse(
            TransactionTime.replaceCalls(guarded, Lexer.tokenize(guarded), timeLiteral), guarded);
    if (fixed.equals(expression)) {
      return null;
    }
    splicer.replaceSpan(new Span(start, cursor.getPreviousEnd()), fixed);
    return expression;
  }

  /** Searches the current action. SET DEFAULT in a foreign key is not a default. */
  private boolean skipPastKeyword(String keyword) {
    skipUntilAny(",", "set", keyword);
    while (cursor.acceptTokens("set")) {
      cursor.skipBalanced();
      skipUntilAny(",", "set", keyword);
    }
    return cursor.acceptTokens(keyword);
  }

  private void skipUntilAny(String... terminators) {
    while (!cursor.isAtEnd() && !cursor.isAt(";") && !cursor.isAtAny(terminators)) {
      if (cursor.acceptTokens("case")) {
        skipCaseExpression();
      } else {
        cursor.skipBalanced();
      }
    }
  }

  private void skipCaseExpression() {
    for (int depth = 1; depth > 0; cursor.skipBalanced()) {
      depth += cursor.isAt("case") ? 1 : cursor.isAt("end") ? -1 : 0;
    }
  }
}
