package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.sql.rewrite.CallReplacer;
import io.kiloshard.sql.rewrite.TransactionTime;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes CHECK constraints and functions read the client's {@link StartTimes} from transaction-local
 * settings. Each declared call remains as the fallback, and only built-in functions are added, so a
 * shard's dump has the declared meaning on any PostgreSQL. The SQL function {@code
 * kiloshard.restore_time_calls} is the inverse.
 */
public final class CheckTime {
  /** The start of a replacement as PostgreSQL prints it, for example in a shard's dump. */
  private static final Pattern STORED_REPLACEMENT =
      Pattern.compile("COALESCE\\(+NULLIF\\([\\w\".]+\\('kiloshard\\.\\w+_time'");

  private CheckTime() {}

  /** Rewrites CREATE FUNCTION, or each CHECK clause of a statement or a constraint's definition. */
  public static String rewriteChecks(String sql) {
    var cursor = new TokenCursor(sql);
    boolean isFunction =
        cursor.isAt("create", "function") || cursor.isAt("create", "or", "replace", "function");
    return isFunction
        ? rewriteFunction(cursor)
        : DoBlockParser.rewriteStatement(sql, CheckTime::rewriteClauses);
  }

  /** Tests whether a stored function body has a call that the rewrite has not replaced. */
  static boolean readsShardClock(String source) {
    return !rewriteExpression(source).equals(source);
  }

  /** The outer rewrite reaches the defaults of arguments and a body in the form RETURN. */
  private static String rewriteFunction(TokenCursor cursor) {
    var splicer = new Splicer(cursor.getSql());
    while (!cursor.isAtEnd()) {
      if (cursor.next().is("as") && cursor.peek().kind() == TokenKind.STRING) {
        Token body = cursor.next();
        String rewritten = rewriteExpression(body.value());
        if (!rewritten.equals(body.value())) {
          splicer.replaceSpan(new Span(body.start(), body.end()), SqlText.quoteLiteral(rewritten));
        }
      }
    }
    return rewriteExpression(splicer.renderSpan(new Span(0, cursor.getSql().length())));
  }

  private static String rewriteClauses(String sql) {
    var splicer = new Splicer(sql);
    var cursor = new TokenCursor(sql);
    while (!cursor.isAtEnd()) {
      if (cursor.next().is("check") && cursor.isAt("(")) {
        int start = cursor.peek().start();
        cursor.skipBalanced();
        var span = new Span(start, cursor.getPreviousEnd());
        splicer.replaceSpan(span, rewriteExpression(span.getText(sql)));
      }
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  private static String rewriteExpression(String expression) {
    return Objects.requireNonNullElse(
        CallReplacer.replaceAll(expression, Lexer.tokenize(expression), CheckTime::replaceCall),
        expression);
  }

  private static @Nullable String replaceCall(Token name, TokenCursor cursor) {
    String sql = cursor.getSql();
    if (STORED_REPLACEMENT.matcher(sql).region(name.start(), sql.length()).lookingAt()) {
      cursor.skipBalanced();
      return null;
    }
    if (name.isIdentifier() && name.value().equals("age") && cursor.acceptTokens("(")) {
      // The NULL distinguishes this from a declared age(CURRENT_DATE, ...).
      return isAtLastArgument(cursor)
          ? "pg_catalog.age("
              + formatLookup(StartTimes.TRANSACTION_SETTING, "date", "CURRENT_DATE, NULL")
              + ", "
          : null;
    }
    if (TransactionTime.acceptStatementTimeCall(name, cursor)) {
      return formatLookup(StartTimes.STATEMENT_SETTING, "timestamptz", "statement_timestamp()");
    }
    String type = TransactionTime.acceptCall(name, cursor);
    return type == null
        ? null
        : formatLookup(
            StartTimes.TRANSACTION_SETTING,
            type,
            sql.substring(name.start(), cursor.getPreviousEnd()));
  }

  private static boolean isAtLastArgument(TokenCursor cursor) {
    int startIndex = cursor.getIndex();
    while (!cursor.isAtAny(",", ")")) {
      cursor.skipBalanced();
    }
    boolean isLast = cursor.isAt(")");
    cursor.setIndex(startIndex);
    return isLast;
  }

  /** A setting is the empty string after the transaction that set it. */
  private static String formatLookup(String settingName, String type, String fallback) {
    return "COALESCE(NULLIF(pg_catalog.current_setting('%s', true), '')::pg_catalog.timestamptz::pg_catalog.%s, %s)"
        .formatted(settingName, type, fallback);
  }
}
