package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.GlobalIndex;
import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.rewrite.TransactionTime;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Refuses the clauses of a schema statement that leave no trace in the resulting schema. */
public final class StatementRules {
  private static final Set<String> PLACEMENT_OPTIONS =
      Set.of("shard_key", "parent", "reference", "keep_ids", "global");

  private StatementRules() {}

  static void checkStatement(String sql) {
    checkConversion(listConversionNames(sql));
    var cursor = new TokenCursor(sql);
    boolean isMaintenance = cursor.isAtAny("vacuum", "analyze", "analyse");
    boolean isCreate = cursor.isAt("create");
    boolean isDrop = cursor.isAt("drop") && !cursor.peek(1).is("trigger");
    boolean isAlter = cursor.isAt("alter");
    while (!cursor.isAtEnd()) {
      Token token = cursor.next();
      if (!isMaintenance && token.isIdentifier() && isReservedName(token.value(), isDrop)) {
        throw SqlException.unsupported(
            "the name " + token.value() + " is reserved for global indexes",
            "Use CREATE INDEX, REINDEX INDEX or DROP INDEX.");
      }
      if (isCreate && token.is("pg_temp") && cursor.isAt(".")) {
        throw SqlException.unsupported(
            "this temporary object is not supported, because sessions share backends",
            "Use CREATE TEMPORARY TABLE, VIEW or SEQUENCE, or a permanent schema.");
      }
      if (isAlter && token.is("reset") && cursor.isAt("(")) {
        checkReset(cursor);

      } else if (token.is("for") && cursor.acceptTokens("values")) {
        checkPartitionBounds(sql, listClauseTokens(cursor, "partition"));
      }
    }
  }

  /** Returns the identifiers in the USING clauses of an ALTER statement. */
  public static List<String> listConversionNames(String sql) {
    var names = new ArrayList<String>();
    var cursor = new TokenCursor(sql);
    boolean isAlter = cursor.isAt("alter");
    while (isAlter && !cursor.isAtEnd()) {
      if (cursor.next().is("using")) {
        listClauseTokens(cursor, ",").stream()
            .filter(Token::isIdentifier)
            .map(Token::value)
            .forEach(names::add);
      }
    }
    return names;
  }

  /** Tests for the keyword RESTART, of a sequence or of TRUNCATE. */
  public static boolean hasRestart(String sql) {
    return Lexer.tokenize(sql).stream().anyMatch(token -> token.is("restart"));
  }

  private static boolean isReservedName(String name, boolean isDrop) {
    return name.equals(GlobalUniqueKey.CLAIM_SCHEMA)
        || !isDrop && name.startsWith(GlobalIndex.ENTRY_TABLE_PREFIX);
  }

  /** PostgreSQL ignores unknown names in RESET. */
  private static void checkReset(TokenCursor cursor) {
    if (!StorageOptions.parse(cursor, PLACEMENT_OPTIONS).extracted().isEmpty()) {
      throw SqlException.unsupported(
          "RESET of a placement option is not supported",
          "Use ALTER TABLE ... SET on an empty table, or create the table or index again.");
    }
  }

  /** Each shard would read its own copy of a sequence. */
  private static void checkConversion(List<String> names) {
    if (names.contains("nextval") || names.contains("setval")) {
      throw SqlException.unsupported(
          "a sequence function in USING is not supported across shards",
          "Change the type, then fill the column with UPDATE.");
    }
  }

  /** Each shard evaluates a bound by itself, and a new shard does so later. */
  private static void checkPartitionBounds(String sql, List<Token> tokens) {
    var cursor = new TokenCursor(sql, tokens);
    while (!cursor.isAtEnd()) {
      Token token = cursor.next();
      if (TransactionTime.acceptCall(token, cursor) != null
          || token.isIdentifier()
              && cursor.isAt("(")
              && !token.value().matches("from|to|in|with|cast")) {
        throw SqlException.unsupported(
            "a function in a partition bound is not supported across shards",
            "Compute the bound in the application, and pass it as a literal.");
      }
    }
  }

  /** Returns the tokens before {@code terminator} outside parentheses, and does not advance. */
  private static List<Token> listClauseTokens(TokenCursor cursor, String terminator) {
    int startIndex = cursor.getIndex();
    while (!cursor.isAtEnd() && !cursor.isAt(terminator)) {
      cursor.skipBalanced();
    }
    int count = cursor.getIndex() - startIndex;
    cursor.setIndex(startIndex);
    return IntStream.range(0, count).mapToObj(cursor::peek).toList();
  }
}
