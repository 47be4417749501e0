package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.command.SessionCallParser;
import io.kiloshard.sql.rewrite.RelativeWords;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Accepts the DO block with which migration tools make one schema statement idempotent: {@code
 * BEGIN statement; EXCEPTION WHEN duplicate_object THEN NULL; END}. It has the same outcome on
 * every shard.
 */
final class DoBlockParser {
  private DoBlockParser() {}

  /** Parses what follows the keyword DO. */
  static DdlStatement parseBlock(TokenCursor outer) {
    if (outer.peek().kind() != TokenKind.STRING) {
      throw createError();
    }
    String body = outer.next().value();
    outer.acceptTokens("language", "plpgsql");
    outer.acceptTokens(";");
    var cursor = new TokenCursor(body);
    if (!outer.isAtEnd() || !cursor.acceptTokens("begin") || !cursor.isAtAny("create", "alter")) {
      throw createError();
    }
    String sql = skipStatement(cursor).getText(body);
    if (acceptHandler(cursor)
        && !readsLocalState(sql)
        && DdlParser.parseDdl(sql) instanceof DdlStatement.SchemaChange change
        && change.sql().equals(sql)
        && change.placement() == null
        && change.convertedColumns().isEmpty()) {
      return new DdlStatement.SchemaChange(
          outer.getSql(), change.kind(), change.table(), null, Set.of());
    }
    throw createError();
  }

  /**
   * Applies {@code rewrite} to {@code sql} or, if that is an accepted DO block, to its statement.
   */
  static String rewriteStatement(String sql, UnaryOperator<String> rewrite) {
    var outer = new TokenCursor(sql);
    if (!outer.acceptTokens("do")) {
      return rewrite.apply(sql);
    }
    String body = outer.expectValue(TokenKind.STRING);
    var cursor = new TokenCursor(body);
    cursor.expectTokens("begin");
    Span statement = skipStatement(cursor);
    return "DO "
        + SqlText.quoteLiteral(
            "BEGIN " + rewrite.apply(statement.getText(body)) + body.substring(statement.end()));
  }

  /** Returns {@code sql} or, if that is an accepted DO block, its statement. */
  static String extractStatement(String sql) {
    var outer = new TokenCursor(sql);
    if (!outer.acceptTokens("do")) {
      return sql;
    }
    var cursor = new TokenCursor(outer.expectValue(TokenKind.STRING));
    cursor.expectTokens("begin");
    return skipStatement(cursor).getText(cursor.getSql());
  }

  private static Span skipStatement(TokenCursor cursor) {
    int start = cursor.peek().start();
    while (!cursor.isAtEnd() && !cursor.isAt(";")) {
      cursor.next();
    }
    return new Span(start, cursor.getPreviousEnd());
  }

  private static boolean acceptHandler(TokenCursor cursor) {
    boolean isValid = cursor.acceptTokens(";", "exception", "when");
    do {
      isValid &=
          cursor.acceptAny(
              "duplicate_object", "duplicate_column", "duplicate_table", "duplicate_schema");
    } while (cursor.acceptTokens("or"));
    isValid &= cursor.acceptTokens("then", "null", ";", "end");
    cursor.acceptTokens(";");
    return isValid && cursor.isAtEnd();
  }

  /** The checks of a plain schema statement do not look inside the block's string. */
  private static boolean readsLocalState(String sql) {
    List<Token> tokens = Lexer.tokenize(sql);
    return !SessionCallParser.parseSessionCalls(sql, tokens).isEmpty()
        || new RelativeWords(sql, tokens).countWords() > 0
        || tokens.stream().anyMatch(token -> token.value().equals("current_setting"));
  }

  private static SqlException createError() {
    return SqlException.unsupported(
        "DO is supported only around one plain CREATE or ALTER statement whose duplicate_object error it ignores",
        "Run the statements of the block from the application.");
  }
}
