package io.kiloshard.sql.command;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.command.Command.CreateRelation;
import io.kiloshard.sql.command.Command.Lifetime;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes CREATE TABLE AS, SELECT INTO, and the commands of temporary relations and materialized
 * views. Each method returns null for another statement.
 */
final class RelationCommandParser {
  private RelationCommandParser() {}

  static @Nullable Command parseCreate(TokenCursor cursor) {
    if (cursor.acceptTokens("materialized", "view")) {
      CreateRelation table = parseTable(cursor, Lifetime.PERMANENT);
      if (table.query() == null) {
        throw cursor.createSyntaxError();
      }
      return new Command.CreateMaterializedView(table);
    }
    String verb = cursor.acceptTokens("or", "replace") ? "CREATE OR REPLACE " : "CREATE ";
    Lifetime lifetime = parseLifetime(cursor);
    if (verb.equals("CREATE ") && cursor.acceptTokens("table")) {
      CreateRelation table = parseTable(cursor, lifetime);
      String query = table.query();
      boolean isSchemaChange =
          query == null
              || !table.hasData() && Lexer.findParameters(Lexer.tokenize(query)).isEmpty();
      return isSchemaChange && table.lifetime() == Lifetime.PERMANENT ? null : table;
    }
    String recursion = cursor.acceptTokens("recursive") ? "RECURSIVE " : "";
    if (lifetime == Lifetime.PERMANENT || !cursor.isAtAny("view", "sequence")) {
      return null;
    }
    String objectType = cursor.next().is("view") ? "VIEW" : "SEQUENCE";
    return new CreateRelation(
        verb + recursion + objectType,
        lifetime,
        cursor.acceptTokens("if", "not", "exists"),
        cursor.expectQualifiedName(),
        cursor.isAtEnd() ? "" : CommandParser.consumeRemainder(cursor),
        null,
        false);
  }

  private static Lifetime parseLifetime(TokenCursor cursor) {
    if (cursor.peek(1).is("temp") || cursor.peek(1).is("temporary")) {
      cursor.acceptAny("global", "local");
    }
    return cursor.acceptAny("temp", "temporary") ? Lifetime.SESSION : Lifetime.PERMANENT;
  }

  private static CreateRelation parseTable(TokenCursor cursor, Lifetime declaredLifetime) {
    boolean ifNotExists = cursor.acceptTokens("if", "not", "exists");
    List<String> name = cursor.expectQualifiedName();
    Lifetime lifetime = applySchema(declaredLifetime, name);
    var definition = new StringBuilder();
    while (!cursor.isAtEnd() && !cursor.isAt("as")) {
      int start = cursor.getPreviousEnd();
      if (cursor.acceptTokens("on", "commit")) {
        lifetime = parseCommitAction(cursor, lifetime);
      } else {
        cursor.skipBalanced();
        definition.append(cursor.getSql(), start, cursor.getPreviousEnd());
      }
    }
    String query = cursor.acceptTokens("as") ? parseQuery(cursor) : null;
    boolean hasData = query != null && !cursor.acceptTokens("with", "no", "data");
    if (hasData) {
      cursor.acceptTokens("with", "data");
    }
    return new CreateRelation(
        "CREATE TABLE", lifetime, ifNotExists, name, definition.toString(), query, hasData);
  }

  private static Lifetime applySchema(Lifetime lifetime, List<String> name) {
    return name.size() == 2 && name.getFirst().equals("pg_temp") ? Lifetime.SESSION : lifetime;
  }

  private static Lifetime parseCommitAction(TokenCursor cursor, Lifetime lifetime) {
    if (lifetime == Lifetime.PERMANENT) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
    }
    if (cursor.isAt("delete", "rows")) {
      throw SqlException.unsupported(
          "ON COMMIT DELETE ROWS is not supported", "Use ON COMMIT DROP, or DELETE the rows.");
    }
    if (cursor.acceptTokens("drop")) {
      return Lifetime.TRANSACTION;
    }
    cursor.expectTokens("preserve", "rows");
    return lifetime;
  }

  private static String parseQuery(TokenCursor cursor) {
    if (cursor.isAt("execute")) {
      throw SqlException.unsupported(
          "CREATE TABLE AS EXECUTE is not supported", "Write the query after AS.");
    }
    if (!cursor.isAtAny("select", "with", "values", "table", "(")) {
      throw cursor.createSyntaxError();
    }
    int start = cursor.peek().start();
    do {
      cursor.skipBalanced();
    } while (!cursor.isAtEnd()
        && !cursor.isAt("with", "data")
        && !cursor.isAt("with", "no", "data"));
    return cursor.getSql().substring(start, cursor.getPreviousEnd());
  }

  /** Every SELECT passes through here, so the common case allocates nothing. */
  static @Nullable Command parseSelectInto(TokenCursor cursor, List<Token> tokens) {
    int depth = 0;
    for (int index = 1; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
      if (depth == 0 && token.is("from") && !tokens.get(index - 1).is("distinct")) {
        return null;
      }
      if (depth == 0 && token.is("into")) {
        cursor.setIndex(index - 1);
        return cursor.isAtAny("insert", "merge", "as", ".") ? null : parseIntoClause(cursor);
      }
    }
    return null;
  }

  private static @Nullable Command parseIntoClause(TokenCursor cursor) {
    String selectList = cursor.getSql().substring(0, cursor.next().end());
    cursor.expectTokens("into");
    if (cursor.isAt("unlogged")) {
      return null;
    }
    Lifetime lifetime = parseLifetime(cursor);
    cursor.acceptTokens("table");
    List<String> name = cursor.expectQualifiedName();
    String query =
        cursor.isAtEnd() ? selectList : selectList + ' ' + CommandParser.consumeRemainder(cursor);
    return new CreateRelation(
        "CREATE TABLE", applySchema(lifetime, name), false, name, "", query, true);
  }

  static Command parseRefresh(TokenCursor cursor) {
    cursor.expectTokens("materialized", "view");
    boolean isConcurrent = cursor.acceptTokens("concurrently");
    List<String> name = cursor.expectQualifiedName();
    boolean hasData = !cursor.acceptTokens("with", "no", "data");
    if (hasData) {
      cursor.acceptTokens("with", "data");
    } else if (isConcurrent) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "CONCURRENTLY and WITH NO DATA options cannot be used together");
    }
    return new Command.RefreshMaterializedView(name, isConcurrent, hasData);
  }

  /** Parses what follows {@code verb}, which is ALTER, DROP or COMMENT. */
  static @Nullable Command parseChange(String verb, TokenCursor cursor) {
    boolean isComment = verb.equals("COMMENT") && cursor.acceptTokens("on");
    if (!cursor.acceptTokens("materialized", "view")) {
      return null;
    }
    int remainderIndex = cursor.getIndex();
    cursor.acceptTokens("if", "exists");
    var names = new ArrayList<List<String>>();
    do {
      names.add(cursor.expectQualifiedName());
    } while (cursor.acceptTokens(","));
    cursor.setIndex(remainderIndex);
    return new Command.ChangeMaterializedViews(
        names,
        verb + (isComment ? " ON TABLE " : " TABLE ") + CommandParser.consumeRemainder(cursor),
        isComment ? verb : verb + " MATERIALIZED VIEW");
  }
}
