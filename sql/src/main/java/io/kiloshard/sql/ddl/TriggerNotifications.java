package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.sql.rewrite.CallReplacer;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a trigger function queue its notifications for the proxy. See journal/listen-notify.md. */
public final class TriggerNotifications {
  private static final String FUNCTION_NAME = "queue_notification";
  private static final String CALL_START = "kiloshard." + FUNCTION_NAME + "(";

  private TriggerNotifications() {}

  /** Tests whether the stored body {@code source} queues notifications. */
  public static boolean isCalledBy(String source) {
    if (!source.contains(FUNCTION_NAME)) {
      return false;
    }
    var cursor = new TokenCursor(source);
    while (!cursor.isAtEnd() && !cursor.isAt("kiloshard", ".", FUNCTION_NAME)) {
      cursor.next();
    }
    return !cursor.isAtEnd();
  }

  /** Rewrites the body of a CREATE FUNCTION that returns a trigger, and no other statement. */
  public static String rewriteFunction(String sql) {
    var cursor = new TokenCursor(sql);
    if (!cursor.isAt("create", "function") && !cursor.isAt("create", "or", "replace", "function")) {
      return sql;
    }
    var splicer = new Splicer(sql);
    boolean returnsTrigger = false;
    while (!cursor.isAtEnd()) {
      Token token = cursor.next();
      returnsTrigger |=
          (token.is("returns") || token.is(".")) && cursor.peek().value().equals("trigger");
      if (returnsTrigger && token.is("as") && cursor.peek().kind() == TokenKind.STRING) {
        Token body = cursor.next();
        String rewritten = rewriteBody(body.value());
        if (!rewritten.equals(body.value())) {
          splicer.replaceSpan(new Span(body.start(), body.end()), SqlText.quoteLiteral(rewritten));
        }
      }
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  static String rewriteBody(String body) {
    return Objects.requireNonNullElse(
        CallReplacer.replaceAll(body, Lexer.tokenize(body), TriggerNotifications::replaceCall),
        body);
  }

  private static @Nullable String replaceCall(Token name, TokenCursor cursor) {
    if (name.is(".")) {
      // The next name is a field, or a function of another schema.
      cursor.acceptAny("pg_notify", "notify");
      return null;
    }
    if (name.isIdentifier() && name.value().equals("pg_notify") && cursor.acceptTokens("(")) {
      return CALL_START;
    }
    boolean hasPayload =
        cursor.peek(1).is(",")
            && cursor.peek(2).kind() == TokenKind.STRING
            && cursor.peek(3).is(";");
    if (!name.is("notify")
        || !cursor.peek().isIdentifier()
        || !(hasPayload || cursor.peek(1).is(";"))
        || !followsStatementBoundary(name, cursor)) {
      return null;
    }
    String channel = cursor.expectIdentifier();
    String payload = cursor.acceptTokens(",") ? cursor.next().value() : "";
    return "PERFORM %s%s, %s)"
        .formatted(CALL_START, SqlText.quoteLiteral(channel), SqlText.quoteLiteral(payload));
  }

  /** {@code notify} can also be the name of a variable, in a declaration or a CASE expression. */
  private static boolean followsStatementBoundary(Token name, TokenCursor cursor) {
    if (cursor.isAt("end")) {
      return false;
    }
    boolean isInDeclarations = false;
    boolean isAtBoundary = false;
    for (Token token : Lexer.tokenize(cursor.getSql().substring(0, name.start()))) {
      isInDeclarations = token.is("declare") || (isInDeclarations && !token.is("begin"));
      isAtBoundary = Stream.of(";", "begin", "then", "else", "loop").anyMatch(token::is);
    }
    return isAtBoundary && !isInDeclarations;
  }
}
