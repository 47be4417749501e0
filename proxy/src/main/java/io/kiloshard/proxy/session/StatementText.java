package io.kiloshard.proxy.session;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.proxy.ddl.DdlEngine;
import io.kiloshard.sql.command.Command;
import io.kiloshard.sql.command.CommandParser;
import io.kiloshard.sql.command.SessionCall;
import io.kiloshard.sql.command.SessionCallParser;
import io.kiloshard.sql.rewrite.LiteralTemplate;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.StatementSplitter;
import io.kiloshard.sql.syntax.Token;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One statement, classified by who runs it.
 *
 * @param command null unless the statement is a session command
 * @param sessionCalls empty unless the statement is a SELECT of session functions
 * @param template null if the statement has none, or if only the planner can tell
 */
public record StatementText(
    String sql,
    @Nullable Command command,
    List<SessionCall> sessionCalls,
    boolean mayReadProxySetting,
    boolean mayLookUpTypes,
    boolean isDdl,
    boolean isCopy,
    boolean isCopyOfQuery,
    @Nullable LiteralTemplate template) {
  private static final StatementTextCache CACHE = new StatementTextCache();
  private static final List<StatementText> EMPTY_QUERY = List.of(classifyStatement("", List.of()));

  /** Splits a query into statements. An empty query yields one statement that does nothing. */
  public static List<StatementText> parseQuery(String query) {
    StatementText cached = CACHE.findText(query);
    if (cached != null) {
      return List.of(cached);
    }
    List<Token> tokens = Lexer.tokenize(query);
    int tokenCount = 0;
    while (tokenCount < tokens.size() && !tokens.get(tokenCount).is(";")) {
      tokenCount++;
    }
    if (tokenCount > 0 && tokenCount >= tokens.size() - 1) {
      // The leading text stays, so that error positions refer to what the client sent.
      String sql = query.substring(0, tokens.get(tokenCount - 1).end());
      return List.of(CACHE.storeText(query, classifyStatement(sql, tokens.subList(0, tokenCount))));
    }
    List<String> statements = StatementSplitter.splitStatements(query);
    return statements.isEmpty()
        ? EMPTY_QUERY
        : statements.stream().map(sql -> classifyStatement(sql, Lexer.tokenize(sql))).toList();
  }

  public static StatementText parseStatement(String sql) {
    List<StatementText> statements = parseQuery(sql);
    if (statements.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    return statements.getFirst();
  }

  /** Returns the text of a statement that differs from this one only in its literals. */
  StatementText withLiterals(String newSql, LiteralTemplate newTemplate) {
    return new StatementText(
        newSql,
        command,
        sessionCalls,
        mayReadProxySetting,
        mayLookUpTypes,
        isDdl,
        isCopy,
        isCopyOfQuery,
        newTemplate);
  }

  boolean isLock() {
    return isDdl && Lexer.tokenize(sql).getFirst().is("lock");
  }

  boolean isQuery() {
    return !runsInProxy()
        && Lexer.tokenize(sql).stream()
            .limit(1)
            .anyMatch(
                token -> Stream.of("select", "with", "table", "values", "(").anyMatch(token::is));
  }

  /** Tests for a query whose only session function, if any, is {@code current_setting}. */
  boolean isAnalyzableQuery() {
    return sessionCalls.isEmpty()
        ? isQuery()
        : sessionCalls.stream().allMatch(call -> call.kind() == SessionCall.Kind.CURRENT_SETTING);
  }

  boolean runsInProxy() {
    return command != null || !sessionCalls.isEmpty();
  }

  private static StatementText classifyStatement(String sql, List<Token> tokens) {
    Command command = CommandParser.parseSessionCommand(sql, tokens);
    return command != null
        ? new StatementText(sql, command, List.of(), false, false, false, false, false, null)
        : new StatementText(
            sql,
            null,
            SessionCallParser.parseSessionCalls(sql, tokens),
            SettingCalls.mayReadProxySetting(tokens),
            KnownOids.mayLookUpTypes(tokens),
            DdlEngine.isDdl(tokens),
            !tokens.isEmpty() && tokens.getFirst().is("copy"),
            tokens.size() > 1 && tokens.get(0).is("copy") && tokens.get(1).is("("),
            null);
  }
}
