package io.kiloshard.sql.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.shard.StartTimes;
import io.kiloshard.sql.rewrite.TimeTextGuard;
import io.kiloshard.sql.rewrite.TransactionTime;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes ALTER TABLE fill existing rows with one {@code now()} on all shards. It replaces the calls
 * in USING clauses and in the defaults of added columns, and then restores those defaults.
 */
public final class BackfillTime {
  private final String sql;
  private final Catalog catalog;
  private final UnaryOperator<String> substitution;
  private final Predicate<String> isExistingColumn;
  private final List<DomainDefault> domainDefaults;
  private final TokenCursor cursor;
  private final Splicer splicer;
  private final StringBuilder restoringActions = new StringBuilder();

  /** PostgreSQL runs DROP DEFAULT before ADD COLUMN, so these need a statement of their own. */
  private final List<String> droppingActions = new ArrayList<>();

  /** The default of the domain that {@code name}, with or without a schema, resolves to. */
  public record DomainDefault(List<String> name, String expression) {}

  private BackfillTime(
      String sql,
      Catalog catalog,
      UnaryOperator<String> substitution,
      Predicate<String> isExistingColumn,
      List<DomainDefault> domainDefaults) {
    this.sql = sql;
    this.catalog = catalog;
    this.substitution = substitution;
    this.isExistingColumn = isExistingColumn;
    this.domainDefaults = domainDefaults;
    cursor = new TokenCursor(sql);
    splicer = new Splicer(sql);
  }

  /** Returns one or two statements. It changes only ALTER TABLE, also inside a DO block. */
  public static String substituteTime(
      String sql,
      Catalog catalog,
      StartTimes times,
      Predicate<String> isExistingColumn,
      List<DomainDefault> domainDefaults) {
    return substituteValues(
        sql,
        catalog,
        expression -> TransactionTime.substituteTimes(expression, times),
        isExistingColumn,
        domainDefaults);
  }

  /** As {@link #substituteTime}, where {@code substitution} replaces each whole expression. */
  static String substituteValues(
      String sql,
      Catalog catalog,
      UnaryOperator<String> substitution,
      Predicate<String> isExistingColumn,
      List<DomainDefault> domainDefaults) {
    return DoBlockParser.rewriteStatement(
        sql,
        statement ->
            new BackfillTime(statement, catalog, substitution, isExistingColumn, domainDefaults)
                .rewriteActions());
  }

  private String rewriteActions() {
    if (!cursor.acceptTokens("alter", "table")) {
      return sql;
    }
    cursor.acceptTokens("if", "exists");
    cursor.acceptTokens("only");
    cursor.expectQualifiedName();
    cursor.acceptTokens("*");
    String header = sql.substring(0, cursor.getPreviousEnd());
    do {
      if (cursor.acceptTokens("add")) {
        rewriteAddition();
      } else if (cursor.acceptTokens("alter") && skipPastKeyword("using")) {
        rewriteExpression(expression -> TimeTextGuard.guardExpression(expression, catalog), ",");
      }
      skipUntilAny(",");
    } while (cursor.acceptTokens(","));
    return splicer.renderSpan(new Span(0, cursor.getPreviousEnd()))
        + restoringActions
        + (droppingActions.isEmpty()
            ? ""
            : "; " + header + " " + String.join(", ", droppingActions));
  }

  private void rewriteAddition() {
    if (cursor.isAtAny("constraint", "primary", "foreign")) {
      return;
    }
    cursor.acceptTokens("column");
    boolean ifNotExists = cursor.acceptTokens("if", "not", "exists");
    String column = cursor.next().value();
    if ((ifNotExists && isExistingColumn.test(column)) || !cursor.peek().isIdentifier()) {
      return;
    }
    List<String> typeName = cursor.expectQualifiedName();
    int optionsIndex = cursor.getIndex();
    if (skipPastKeyword("default")) {
      rewriteDefault(column);
      return;
    }
    cursor.setIndex(optionsIndex);
    if (!cursor.isAtAny("[", "array") && !skipPastKeyword("generated")) {
      overrideDomainDefault(
          column, typeName.subList(Math.max(0, typeName.size() - 2), typeName.size()));
    }
  }

  private void overrideDomainDefault(String column, List<String> typeName) {
    for (DomainDefault domain : domainDefaults) {
      if (domain.name().equals(typeName)) {
        String fixed = substitution.apply(domain.expression());
        if (!fixed.equals(domain.expression())) {
          splicer.insertText(cursor.getPreviousEnd(), " DEFAULT (" + fixed + ")");
          droppingActions.add("ALTER " + SqlText.quoteIdentifier(column) + " DROP DEFAULT");
        }
      }
    }
  }

  private void rewriteDefault(String column) {
    String expression =
        rewriteExpression(
            UnaryOperator.identity(),
            ",",
            "not",
            "null",
            "check",
            "unique",
            "primary",
            "references",
            "constraint",
            "collate");
    if (expression != null) {
      restoringActions.append(
          ", ALTER " + SqlText.quoteIdentifier(column) + " SET DEFAULT " + expression);
    }
  }

  /** Returns the original text if it had a call. */
  private @Nullable String rewriteExpression(UnaryOperator<String> guard, String... terminators) {
    int start = cursor.peek().start();
    cursor.skipBalanced();
    skipUntilAny(terminators);
    String expression = sql.substring(start, cursor.getPreviousEnd());
    String fixed = substitution.apply(guard.apply(expression));
    if (fixed.equals(expression)) {
      return null;
    }
    splicer.replaceSpan(new Span(start, cursor.getPreviousEnd()), fixed);
    return expression;
  }

  /** Searches the current action. SET DEFAULT in a foreign key is not a default. */
  private boolean skipPastKeyword(String keyword) {
    skipUntilAny(",", "set", keyword);
    while (cursor.acceptTokens("set")) {
      cursor.skipBalanced();
      skipUntilAny(",", "set", keyword);
    }
    return cursor.acceptTokens(keyword);
  }

  private void skipUntilAny(String... terminators) {
    while (!cursor.isAtEnd() && !cursor.isAt(";") && !cursor.isAtAny(terminators)) {
      if (cursor.acceptTokens("case")) {
        skipCaseExpression();
      } else {
        cursor.skipBalanced();
      }
    }
  }

  private void skipCaseExpression() {
    for (int depth = 1; depth > 0; cursor.skipBalanced()) {
      depth += cursor.isAt("case") ? 1 : cursor.isAt("end") ? -1 : 0;
    }
  }
}
