package io.kiloshard.sql.rewrite;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.syntax.Assignment;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Keywords;
import io.kiloshard.sql.syntax.QueryBody.ValuesRow;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Statement;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenCursor;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Replaces the literal 'now', which each shard would read from its own clock, by {@code now()}. */
public final class NowLiterals {
  private static final Pattern NOW = Pattern.compile("(?i)\\s*now(\\(\\))?\\s*");
  private static final Map<String, Integer> TYPE_OIDS =
      Map.of(
          "timestamptz",
          TypeOids.TIMESTAMPTZ,
          "timestamp",
          TypeOids.TIMESTAMP,
          "date",
          TypeOids.DATE,
          "time",
          TypeOids.TIME,
          "timetz",
          TypeOids.TIMETZ);
  private static final String[] TYPE_NAMES = TYPE_OIDS.keySet().toArray(String[]::new);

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
    return splicer.renderSpan(new Span(0, sql.length()));
  }

  /**
   * Returns the type OID for the index of each parameter whose every use is cast to a time type.
   */
  public static Map<Integer, Integer> findTimeCastParameters(List<Token> tokens) {
    var castTypes = new HashMap<Integer, Integer>();
    var cursor = new TokenCursor("", tokens);
    while (!cursor.isAtEnd()) {
      boolean isInCast = cursor.acceptTokens("cast", "(");
      Token token = cursor.next();
      if (token.kind() == TokenKind.PARAMETER) {
        boolean isCast =
            isInCast && cursor.acceptTokens("as")
                ? cursor.isAtAny(TYPE_NAMES)
                : acceptTimeCast(cursor);
        castTypes.merge(
            Integer.parseInt(token.value()) - 1,
            isCast ? requireNonNull(TYPE_OIDS.get(cursor.peek().value())) : TypeOids.UNSPECIFIED,
            Math::min);
      }
    }
    castTypes.values().removeIf(oid -> oid == TypeOids.UNSPECIFIED);
    return castTypes;
  }

  /** Advances to the time type of a cast, also through text as in {@code ('now'::text)::date}. */
  private static boolean acceptTimeCast(TokenCursor cursor) {
    boolean isParenthesized =
        cursor.getIndex() >= 3
            && cursor.peek(-2).is("(")
            && !Keywords.isFunctionName(cursor.peek(-3));
    if ((cursor.acceptTokens("::", "text") || cursor.acceptTokens("::", "varchar"))
        && isParenthesized) {
      cursor.acceptTokens(")");
    }
    return cursor.acceptTokens("::") && cursor.isAtAny(TYPE_NAMES);
  }

  private static void replaceCastOperands(TokenCursor cursor, Splicer splicer) {
    while (!cursor.isAtEnd()) {
      boolean isTypeName = cursor.isAtAny(TYPE_NAMES);
      Token token = cursor.next();
      if (token.is(".")) {
        cursor.next();
      } else if (isTypeName && isLiteral(cursor.peek())) {
        splicer.replaceSpan(
            new Span(token.start(), cursor.next().end()),
            "(" + REPLACEMENT + "::" + token.value() + ")");
      } else if (isLiteral(token) && acceptTimeCast(cursor)) {
        splicer.replaceSpan(new Span(token.start(), token.end()), REPLACEMENT);
      } else if (token.is("cast")
          && cursor.acceptTokens("(")
          && isLiteral(cursor.peek())
          && cursor.peek(1).is("as")) {
        Token literal = cursor.next();
        if (cursor.acceptTokens("as") && cursor.isAtAny(TYPE_NAMES)) {
          splicer.replaceSpan(new Span(literal.start(), literal.end()), REPLACEMENT);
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
        && isNow(literal.value())
        && target
            .findColumn(columnName)
            .filter(column -> TYPE_OIDS.containsValue(column.typeOid()))
            .isPresent()) {
      splicer.replaceSpan(literal.span(), REPLACEMENT);
    }
  }

  private static boolean isLiteral(Token token) {
    return token.kind() == TokenKind.STRING && isNow(token.value());
  }

  static boolean isNow(String value) {
    return (value.indexOf('w') >= 0 || value.indexOf('W') >= 0) && NOW.matcher(value).matches();
  }
}
