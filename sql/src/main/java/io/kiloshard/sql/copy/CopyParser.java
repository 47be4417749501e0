package io.kiloshard.sql.copy;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.List;

/** Parses COPY, with the parenthesized option list or the older keyword options. */
public final class CopyParser {
  private final TokenCursor cursor;
  private final CopyOptionsBuilder options = new CopyOptionsBuilder();

  private CopyParser(String sql) {
    cursor = new TokenCursor(sql);
  }

  public static CopyStatement parseCopy(String sql) {
    return new CopyParser(sql).parseStatement();
  }

  private CopyStatement parseStatement() {
    cursor.expectTokens("copy");
    if (cursor.acceptTokens("binary")) {
      options.addOption("format", List.of("binary"));
    }
    String query = cursor.isAt("(") ? parseQuery() : null;
    List<String> tableName = query == null ? cursor.expectQualifiedName() : List.of();
    List<String> columns =
        query == null && cursor.isAt("(") ? cursor.expectIdentifierList() : List.of();
    boolean isInput = query == null && cursor.acceptTokens("from");
    if (!isInput) {
      cursor.expectTokens("to");
    }
    if (cursor.isAt("program") || cursor.peek().kind() == TokenKind.STRING) {
      throw SqlException.unsupported(
          "COPY with a server-side file or program is not supported",
          "Use COPY FROM STDIN, COPY TO STDOUT or psql's \\copy.");
    }
    if (!cursor.acceptAny("stdin", "stdout")) {
      throw cursor.createSyntaxError();
    }
    if (cursor.acceptTokens("using", "delimiters") || cursor.acceptTokens("delimiters")) {
      options.addOption("delimiter", List.of(cursor.expectValue(TokenKind.STRING)));
    }
    cursor.acceptTokens("with");
    if (cursor.acceptTokens("(")) {
      parseOptionList();
    } else {
      while (!cursor.isAtEnd() && !cursor.isAtAny("where", ";")) {
        parseKeywordOption();
      }
    }
    if (isInput && cursor.isAt("where")) {
      throw SqlException.unsupported(
          "COPY FROM with WHERE is not supported",
          "Filter the input, or use INSERT ... SELECT from a staging table.");
    }
    cursor.expectEnd();
    boolean freezes = options.removeFreeze();
    return new CopyStatement(
        isInput, tableName, columns, query, options.buildOptions(isInput), freezes);
  }

  private String parseQuery() {
    int start = cursor.peek().end();
    cursor.skipBalanced();
    return cursor.getSql().substring(start, cursor.getPreviousEnd() - 1);
  }

  private void parseOptionList() {
    do {
      String name = cursor.expectIdentifier();
      if (cursor.isAt("(")) {
        options.addOption(name, cursor.expectIdentifierList());
      } else if (cursor.isAtAny(",", ")")
          || name.equals("force_quote") && cursor.acceptTokens("*")) {
        options.addOption(name, List.of());
      } else {
        options.addOption(name, List.of(cursor.next().value()));
      }
    } while (cursor.acceptTokens(","));
    cursor.expectTokens(")");
  }

  private void parseKeywordOption() {
    if (cursor.isAtAny("binary", "csv")) {
      options.addOption("format", List.of(cursor.next().value()));
    } else if (cursor.isAtAny("freeze", "header")) {
      options.addOption(cursor.next().value(), List.of());
    } else if (cursor.isAtAny("delimiter", "null", "quote", "escape", "encoding")) {
      String name = cursor.next().value();
      cursor.acceptTokens("as");
      options.addOption(name, List.of(cursor.expectValue(TokenKind.STRING)));
    } else if (cursor.acceptTokens("force", "quote")) {
      options.addOption("force_quote", cursor.acceptTokens("*") ? List.of() : parseColumns());
    } else if (cursor.acceptTokens("force", "not", "null")) {
      options.addOption("force_not_null", parseColumns());
    } else {
      cursor.expectTokens("force", "null");
      options.addOption("force_null", parseColumns());
    }
  }

  private List<String> parseColumns() {
    var columns = new ArrayList<String>();
    do {
      columns.add(cursor.expectIdentifier());
    } while (cursor.acceptTokens(","));
    return columns;
  }
}
