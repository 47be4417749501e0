package io.kiloshard.sql.plan;

import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** A piece of SQL, split at its parameters so that it can be combined with any other pieces. */
public final class SqlTemplate {
  private static final SqlTemplate COMMA = new SqlTemplate(", ");

  /** One more than there are parameters: each parameter lies between two fragments. */
  private final List<String> fragments = new ArrayList<>();

  private final List<Integer> parameterIndexes = new ArrayList<>();

  public SqlTemplate(String sql) {
    int offset = 0;
    for (Token token : Lexer.tokenize(sql)) {
      if (token.kind() == TokenKind.PARAMETER) {
        fragments.add(sql.substring(offset, token.start()));
        parameterIndexes.add(Integer.parseInt(token.value()) - 1);
        offset = token.end();
      }
    }
    fragments.add(sql.substring(offset));
  }

  /** Joins {@code prefix}, the comma-separated {@code items} and {@code suffix}. */
  public static RenumberedSql renderList(
      SqlTemplate prefix, List<SqlTemplate> items, SqlTemplate suffix) {
    var parts = new ArrayList<>(List.of(prefix));
    for (SqlTemplate item : items) {
      if (parts.size() > 1) {
        parts.add(COMMA);
      }
      parts.add(item);
    }
    parts.add(suffix);
    return renderParts(parts);
  }

  /** Returns {@code sql} with {@code $newNumber} for each {@code $oldNumber}. */
  public static String renumberParameter(String sql, int oldNumber, int newNumber) {

    var splicer = new Splicer(sql);
    for (Token token : Lexer.tokenize(sql)) {
      if (token.kind() == TokenKind.PARAMETER && Integer.parseInt(token.value()) == oldNumber) {
        splicer.replaceSpan(new Span(token.start(), token.end()), "$" + newNumber);
      }
    }
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  public RenumberedSql renderSql() {
    return renderParts(List.of(this));
  }

  static RenumberedSql renderParts(List<SqlTemplate> parts) {
    var sql = new StringBuilder();
    var numbers = new LinkedHashMap<Integer, Integer>();
    for (SqlTemplate part : parts) {
      for (int index = 0; index < part.parameterIndexes.size(); index++) {
        int number =
            numbers.computeIfAbsent(part.parameterIndexes.get(index), _ -> numbers.size() + 1);
        sql.append(part.fragments.get(index)).append('$').append(number);
      }
      sql.append(part.fragments.getLast());
    }
    return new RenumberedSql(
        sql.toString(), numbers.keySet().stream().mapToInt(Integer::intValue).toArray());
  }
}
