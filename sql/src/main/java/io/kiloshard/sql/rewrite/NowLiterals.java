package io.kiloshard.sql.rewrite;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.insert.InsertDefaults;
import io.kiloshard.sql.lexer.Token;
import io.kiloshard.sql.lexer.TokenCursor;
import io.kiloshard.sql.lexer.TokenKind;
import io.kiloshard.sql.model.Assignment;
import io.kiloshard.sql.model.Expression;
import io.kiloshard.sql.model.Insert;
import io.kiloshard.sql.model.QueryBody.ValuesRow;
import io.kiloshard.sql.model.Span;
import io.kiloshard.sql.model.Splicer;
import io.kiloshard.sql.model.Statement;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Replaces the literal 'now', which each shard would read from its own clock, by {@code now()}. */
public final class NowLiterals {
  private static final Pattern NOW = Pattern.compile("(?i)\\s*now(\\(\\))?\\s*");
  private static final String[] TYPE_NAMES = {"timestamptz", "timestamp", "date", "time", "timetz"};
  private static final Set<Integer> TYPE_OIDS =
      Set.of(TypeOids.TIMESTAMPTZ, TypeOids.TIMESTAMP, TypeOids.DATE, TypeOids.TIME);

  /** Like the literal, and unlike a bare call, this gives its output column no name. */
  private static final String REPLACEMENT = "(now() + interval '0')";

  private NowLiterals() {}

  public static boolean containsLiteral(List<Token> tokens) {
    return tokens.stream().anyMatch(NowLiterals::isLiteral);
  }

  /**
   * Replaces the literals that are cast to a time type, or assigned to such a column of {@code
   * target}.
   */
  public static String replaceLiterals(String sql, Statement statement, @Nullable Table target) {
    var splicer = new Splicer(sql);
    replaceCastOperands(new TokenCursor(sql), splicer);
    if (target != null) {
      replaceAssignedValues(statement, target, splicer);
    }
    return splicer.render(new Span(0, sql.length()));
  }

  private static void replaceCastOperands(TokenCursor cursor, Splicer splicer) {
    while (!cursor.isAtEnd()) {
      boolean isTypeName = cursor.isAtAny(TYPE_NAMES);
      Token token = cursor.next();
      if (token.is(".")) {
        cursor.next();
      } else if (isTypeName && isLiteral(cursor.peek())) {
        splicer.replace(
            new Span(token.start(), cursor.next().end()),
            "(" + REPLACEMENT + "::" + token.value() + ")");
      } else if (isLiteral(token) && cursor.accept("::") && cursor.isAtAny(TYPE_NAMES)) {
        splicer.replace(new Span(token.start(), token.end()), REPLACEMENT);
      } else if (token.is("cast")
          && cursor.accept("(")
          && isLiteral(cursor.peek())
          && cursor.peek(1).is("as")) {
        Token literal = cursor.next();
        if (cursor.accept("as") && cursor.isAtAny(TYPE_NAMES)) {
          splicer.replace(new Span(literal.start(), literal.end()), REPLACEMENT);
        }
      }
    }
  }

  private static void replaceAssignedValues(Statement statement, Table target, Splicer splicer) {
    for (Assignment assignment : statement.getAssignments()) {
      for (int index = 0; index < assignment.columns().size(); index++) {
        replaceValue(assignment.findValue(index), target, assignment.columns().get(index), splicer);
      }
    }
    if (statement instanceof Insert insert) {
      List<ValuesRow> rows = InsertDefaults.findValuesRows(insert);
      List<String> names =
          insert.columns().isEmpty()
              ? target.columns().stream().map(Column::name).toList()
              : insert.columns();
      for (ValuesRow row : rows == null ? List.<ValuesRow>of() : rows) {
        for (int index = 0; index < Math.min(names.size(), row.cells().size()); index++) {
          replaceValue(row.cells().get(index), target, names.get(index), splicer);
        }
      }
    }
  }

  private static void replaceValue(
      @Nullable Expression value, Table target, String columnName, Splicer splicer) {
    if (value instanceof Expression.Literal literal
        && NOW.matcher(literal.value()).matches()
        && target
            .findColumn(columnName)
            .filter(column -> TYPE_OIDS.contains(column.typeOid()))
            .isPresent()) {
      splicer.replace(literal.span(), REPLACEMENT);
    }
  }

  private static boolean isLiteral(Token token) {
    return token.kind() == TokenKind.STRING && NOW.matcher(token.value()).matches();
  }
}
