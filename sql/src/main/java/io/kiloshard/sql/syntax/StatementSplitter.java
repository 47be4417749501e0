package io.kiloshard.sql.syntax;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Finds the statements of a query string. */
public final class StatementSplitter {
  private StatementSplitter() {}

  /**
   * Splits a simple-protocol query at the semicolons outside parentheses and BEGIN ATOMIC. Each
   * statement runs from its first token to its last. Empty statements are dropped.
   */
  public static List<String> splitStatements(String sql) {
    return List.copyOf(findStatements(sql).values());
  }

  /** Returns the statements of {@link #splitStatements} by their start offsets. */
  public static SortedMap<Integer, String> findStatements(String sql) {
    var statements = new TreeMap<Integer, String>();
    int start = -1;
    int end = 0;
    int depth = 0;
    int blockDepth = 0;
    boolean isCreate = false;
    Token previous = null;
    for (Token token : Lexer.tokenize(sql)) {
      if (depth <= 0 && blockDepth == 0 && token.is(";")) {
        if (start >= 0) {
          statements.put(start, sql.substring(start, end));
        }
        start = -1;
        continue;
      }
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
      isCreate = start < 0 ? token.is("create") : isCreate;
      if (isCreate && depth == 0 && previous != null && !previous.is(".") && !previous.is("as")) {
        boolean opensBlock =
            blockDepth > 0 ? token.is("case") : previous.is("begin") && token.is("atomic");
        blockDepth += opensBlock ? 1 : blockDepth > 0 && token.is("end") ? -1 : 0;
      }
      previous = token;
      start = start < 0 ? token.start() : start;
      end = token.end();
    }
    if (start >= 0) {
      statements.put(start, sql.substring(start, end));
    }
    return statements;
  }
}
