package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.sql.rewrite.CallReplacer;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes a trigger function queue its notifications for the proxy. See journal/listen-notify.md. */
public final class TriggerNotifications {
  public static final String FUNCTION_NAME = "queue_notification";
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

  /** Rewrites {@code body} if the CREATE FUNCTION statement {@code sql} returns a trigger. */
  static String rewriteBody(String sql, String body) {
    List<Token> tokens = Lexer.tokenize(sql);
    boolean returnsTrigger =
        IntStream.range(1, tokens.size())
            .anyMatch(
                index ->
                    tokens.get(index).value().equals("trigger")
                        && (tokens.get(index - 1).is("returns") || tokens.get(index - 1).is(".")));
    return returnsTrigger
        ? Objects.requireNonNullElse(
            CallReplacer.replaceAll(body, Lexer.tokenize(body), TriggerNotifications::replaceCall),
            body)
        : body;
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
      isAtBoundary = List.of(";", "begin", "then", "else", "loop").stream().anyMatch(token::is);
    }
    return isAtBoundary && !isInDeclarations;
  }
}
