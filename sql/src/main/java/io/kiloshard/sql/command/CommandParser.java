package io.kiloshard.sql.command;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Recognizes transaction, setting, prepared-statement and cursor commands. */
public final class CommandParser {
  private CommandParser() {}

  /** Parses one statement. Returns null if it is not a {@link Command}. */
  public static @Nullable Command parseSessionCommand(String sql, List<Token> tokens) {
    if (tokens.isEmpty()) {
      return new Command.NoOperation("");
    }
    if (tokens.getFirst().kind() != TokenKind.WORD) {
      return null;
    }
    var cursor = new TokenCursor(sql, tokens);
    String keyword = cursor.next().value();
    Command command =
        keyword.equals("select") || keyword.equals("with")
            ? RelationCommandParser.parseSelectInto(cursor, tokens)
            : parseAfterKeyword(keyword, cursor);
    if (command != null) {
      cursor.expectEnd();
    }
    return command;
  }

  private static @Nullable Command parseAfterKeyword(String keyword, TokenCursor cursor) {
    return switch (keyword) {
      case "begin" -> {
        cursor.acceptAny("work", "transaction");
        yield new Command.Begin(TransactionModes.parse(cursor), "BEGIN");
      }
      case "start" -> {
        cursor.expectTokens("transaction");
        yield new Command.Begin(TransactionModes.parse(cursor), "START TRANSACTION");
      }
      case "commit", "end" -> {
        skipTransactionNoise(cursor);
        yield new Command.Commit(parseChain(cursor));
      }
      case "rollback", "abort" -> {
        skipTransactionNoise(cursor);
        yield cursor.acceptTokens("to")
            ? new Command.RollbackToSavepoint(parseSavepointName(cursor))
            : new Command.Rollback(parseChain(cursor));
      }
      case "savepoint" -> new Command.Savepoint(cursor.expectIdentifier());
      case "release" -> new Command.ReleaseSavepoint(parseSavepointName(cursor));
      case "set" -> SettingParser.parseSet(cursor);
      case "reset" -> SettingParser.parseReset(cursor);
      case "show" -> SettingParser.parseShow(cursor);
      case "prepare" -> parsePrepare(cursor);
      case "execute" -> new Command.Execute(cursor.expectIdentifier(), parseOptionalList(cursor));
      case "deallocate" -> {
        cursor.acceptTokens("prepare");
        yield new Command.Deallocate(parseNameOrAll(cursor));
      }
      case "declare" -> CursorParser.parseDeclare(cursor);
      case "fetch", "move" -> CursorParser.parseFetch(cursor, keyword.equals("move"));
      case "close" -> new Command.Close(parseNameOrAll(cursor));
      case "discard" -> parseDiscard(cursor);
      case "create" -> RelationCommandParser.parseCreate(cursor);
      case "refresh" -> RelationCommandParser.parseRefresh(cursor);
      case "alter", "drop", "comment" ->
          RelationCommandParser.parseChange(keyword.toUpperCase(Locale.ROOT), cursor);
      case "listen" -> new Command.Listen(cursor.expectIdentifier());
      case "unlisten" ->
          new Command.Unlisten(cursor.acceptTokens("*") ? null : cursor.expectIdentifier());
      case "notify" ->
          new Command.Notify(
              cursor.expectIdentifier(),
              cursor.acceptTokens(",") ? cursor.expectValue(TokenKind.STRING) : "");
      default -> null;
    };
  }

  /** Consumes all remaining tokens and returns their text. */
  static String consumeRemainder(TokenCursor cursor) {
    int start = cursor.next().start();
    while (!cursor.isAtEnd()) {
      cursor.next();
    }
    return cursor.getSql().substring(start, cursor.getPreviousEnd());
  }

  /** Returns the text of each element of a parenthesized list, if one is next. */
  static List<String> parseOptionalList(TokenCursor cursor) {
    var elements = new ArrayList<String>();
    if (cursor.acceptTokens("(") && !cursor.acceptTokens(")")) {
      do {
        int start = cursor.peek().start();
        do {
          cursor.skipBalanced();
        } while (!cursor.isAtAny(",", ")"));
        elements.add(cursor.getSql().substring(start, cursor.getPreviousEnd()));
      } while (cursor.acceptTokens(","));
      cursor.expectTokens(")");
    }
    return elements;
  }

  private static Command parsePrepare(TokenCursor cursor) {
    if (cursor.isAt("transaction") && cursor.peek(1).kind() == TokenKind.STRING) {
      throw createTwoPhaseCommitError();
    }
    String name = cursor.expectIdentifier();
    List<String> typeNames = parseOptionalList(cursor);
    cursor.expectTokens("as");
    if (!cursor.isAtAny(
        "select", "insert", "update", "delete", "merge", "values", "with", "table", "(")) {
      throw cursor.createSyntaxError();
    }
    return new Command.Prepare(name, typeNames, consumeRemainder(cursor));
  }

  private static Command parseDiscard(TokenCursor cursor) {
    if (cursor.acceptTokens("plans")) {
      return new Command.NoOperation("DISCARD PLANS");
    }
    if (cursor.acceptTokens("sequences")) {
      return new Command.NoOperation("DISCARD SEQUENCES");
    }
    if (cursor.acceptAny("temp", "temporary")) {
      return new Command.DiscardTemporary();
    }
    cursor.expectTokens("all");
    return new Command.DiscardAll();
  }

  private static void skipTransactionNoise(TokenCursor cursor) {
    if (cursor.isAt("prepared")) {
      throw createTwoPhaseCommitError();
    }
    cursor.acceptAny("work", "transaction");
  }

  private static boolean parseChain(TokenCursor cursor) {
    return !cursor.acceptTokens("and", "no", "chain") && cursor.acceptTokens("and", "chain");
  }

  private static String parseSavepointName(TokenCursor cursor) {
    if (cursor.peek(1).isIdentifier()) {
      cursor.acceptTokens("savepoint");
    }
    return cursor.expectIdentifier();
  }

  private static @Nullable String parseNameOrAll(TokenCursor cursor) {
    return cursor.acceptTokens("all") ? null : cursor.expectIdentifier();
  }

  private static SqlException createTwoPhaseCommitError() {
    return SqlException.unsupported(
        "client-controlled two-phase commit is not supported",
        "Use COMMIT, which is atomic across shards.");
  }
}
