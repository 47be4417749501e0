package io.kiloshard.sql.command;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.ActivityNames;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Recognizes a SELECT that consists of {@link SessionCall}s, and refuses such calls elsewhere. */
public final class SessionCallParser {
  private static final int MAX_CALL_COUNT = 1664;

  private static final Map<String, SessionCall.Kind> KINDS =
      Arrays.stream(SessionCall.Kind.values())
          .collect(Collectors.toUnmodifiableMap(SessionCall.Kind::getFunctionName, kind -> kind));

  /**
   * Functions whose state lives in one backend, or that run unchecked SQL there, with the hint for
   * each.
   */
  private static final Map<String, String> REFUSAL_HINTS =
      Map.ofEntries(
          Map.entry("currval", "Use INSERT ... RETURNING."),
          Map.entry("lastval", "Use INSERT ... RETURNING."),
          Map.entry("setseed", "Generate seeded random values in the application."),
          Map.entry("pg_export_snapshot", "Read through a single connection."),
          Map.entry("inet_client_addr", "Read client_addr in pg_stat_activity."),
          Map.entry("inet_client_port", "Read client_port in pg_stat_activity."),
          Map.entry("current_query", "Pass the text as a parameter."),
          Map.entry("has_invalid_time", "Run the statement itself."));

  private static final Set<String> QUEUE_FUNCTIONS =
      Set.of("queue_notification", "take_notifications");

  private SessionCallParser() {}

  /** Returns the select list, or an empty list if the statement is one for the shards. */
  public static List<SessionCall> parseSessionCalls(String sql, List<Token> tokens) {
    boolean isParsed = false;
    for (int index = 1; index < tokens.size() - 1; index++) {
      if (!isCandidateCall(tokens, index)) {
        continue;
      }
      if (!isParsed) {
        isParsed = true;
        List<SessionCall> calls = parseSelect(new TokenCursor(sql, tokens));
        if (!calls.isEmpty()) {
          return calls;
        }
      }
      String name = tokens.get(index).value();
      // A shard has the session's settings, so it can evaluate current_setting anywhere.
      if (KINDS.get(name) != SessionCall.Kind.CURRENT_SETTING
          && !(KINDS.get(name) == SessionCall.Kind.PG_BACKEND_PID && namesActivity(tokens))) {
        throw SqlException.unsupported(
            name + "() is not supported" + (KINDS.containsKey(name) ? " in this position" : ""),
            QUEUE_FUNCTIONS.contains(name)
                ? "Call pg_notify."
                : REFUSAL_HINTS.getOrDefault(
                    name, "Call it in a SELECT of its own, without FROM."));
      }
    }
    return List.of();
  }

  /** The planner supplies the session's PID together with the cluster's activity. */
  private static boolean namesActivity(List<Token> tokens) {
    return tokens.stream()
        .filter(Token::isIdentifier)
        .map(Token::value)
        .anyMatch(
            name ->
                ActivityNames.RELATIONS.containsKey(name)
                    || ActivityNames.FUNCTIONS.containsKey(name));
  }

  private static boolean isCandidateCall(List<Token> tokens, int index) {
    Token token = tokens.get(index);
    if (!tokens.get(index + 1).is("(") || !token.isIdentifier()) {
      return false;
    }
    SessionCall.Kind kind = KINDS.get(token.value());
    boolean isQualified = index >= 2 && tokens.get(index - 1).is(".");
    String schemaName = isQualified ? tokens.get(index - 2).value() : "pg_catalog";
    return kind == null
        ? REFUSAL_HINTS.containsKey(token.value())
            || schemaName.equals("kiloshard") && QUEUE_FUNCTIONS.contains(token.value())
        : schemaName.equals(kind.getSchemaName());
  }

  private static List<SessionCall> parseSelect(TokenCursor cursor) {
    if (!cursor.acceptTokens("select")) {
      return List.of();
    }
    boolean isInFrom = cursor.acceptTokens("*", "from");
    var calls = new ArrayList<SessionCall>();
    do {
      SessionCall.Kind kind =
          cursor.peek().isIdentifier() && !cursor.peek(2).is("*")
              ? KINDS.get(cursor.expectQualifiedName().getLast())
              : null;
      if (kind == null || !cursor.isAt("(")) {
        return List.of();
      }
      List<String> arguments = CommandParser.parseOptionalList(cursor);
      boolean hasAlias =
          cursor.acceptTokens("as")
              || cursor.peek().isIdentifier() && !cursor.isAtAny("isnull", "notnull", "from");
      calls.add(
          new SessionCall(
              kind,
              arguments,
              hasAlias ? cursor.expectIdentifier() : kind.getFunctionName(),
              null,
              isInFrom));
    } while (calls.size() < MAX_CALL_COUNT && cursor.acceptTokens(","));
    if (cursor.acceptTokens("from")) {
      String settingName = parseSettingFilter(cursor);
      if (settingName == null) {
        return List.of();
      }
      calls.replaceAll(call -> call.bindToSetting(settingName));
    }
    boolean mixesRowCounts =
        calls.size() > 1
            && calls.stream().anyMatch(call -> call.kind().returnsSet() || call.kind().usesSlot());
    return cursor.isAtEnd() && !mixesRowCounts ? calls : List.of();
  }

  /** Parses the FROM clause with which pg_dump and pgAdmin set a parameter only if it exists. */
  private static @Nullable String parseSettingFilter(TokenCursor cursor) {
    cursor.acceptTokens("pg_catalog", ".");
    return (cursor.acceptTokens("pg_settings")
                || cursor.acceptTokens("pg_show_all_settings", "(", ")"))
            && cursor.acceptTokens("where", "name", "=")
            && cursor.peek().kind() == TokenKind.STRING
        ? cursor.next().value()
        : null;
  }
}
