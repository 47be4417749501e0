package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.CombinedReads;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.SelectItem;
import io.kiloshard.sql.syntax.Span;
import io.kiloshard.sql.syntax.Splicer;
import io.kiloshard.sql.syntax.Token;
import io.kiloshard.sql.syntax.TokenKind;
import java.util.Arrays;
import java.util.Set;
import java.util.regex.Pattern;

/** Renders the text that {@link CombinedReads} joins to a list of arguments. */
public final class LateralQueries {
  /** Besides the volatile functions, these can differ between two executions in one snapshot. */
  private static final Set<String> EXECUTION_NAMES =
      Set.of("tablesample", "current_query", "statement_timestamp");

  private static final Pattern CAST = Pattern.compile("(?i)\\bcast\\b");

  private LateralQueries() {}

  /**
   * Returns {@code statement} unchanged unless it is a deterministic read with typed parameters.
   */
  public static ShardStatement addLateralSql(ShardStatement statement) {
    int[] types = statement.parameterTypes();
    if (statement.access() != ShardStatement.Access.READ
        || !statement.isWorthPreparing()
        || types.length == 0
        || Arrays.stream(types)
            .anyMatch(type -> type == TypeOids.UNSPECIFIED || type == TypeOids.UNKNOWN)) {
      return statement;
    }
    var splicer = new Splicer(statement.sql());
    int end = 0;
    for (Token token : Lexer.tokenize(statement.sql())) {
      if (variesByExecution(token)) {
        return statement;
      }
      if (token.kind() == TokenKind.PARAMETER) {
        splicer.replaceSpan(
            new Span(token.start(), token.end()),
            CombinedReads.formatArgument(Integer.parseInt(token.value())));
      }
      if (token.end() > token.start() && statement.sql().charAt(token.start()) != ';') {
        end = token.end();
      }
    }
    return statement.withLateralSql(splicer.renderSpan(new Span(0, end)));
  }

  /**
   * A column without an alias can take its name from the reference that replaces a parameter, which
   * ORDER BY and row_to_json would observe. So can a CAST in FROM.
   */
  static boolean preservesColumnNames(String sql, Block block) {
    for (SelectItem item : block.getItems()) {
      if (item.alias() == null
          && item.expression().containsMatch(Expression.Parameter.class::isInstance)) {
        return false;
      }
    }
    for (Source source : block.getSources()) {
      Block subquery = source.getSubquery();
      if (subquery != null
          ? !preservesColumnNames(sql, subquery)
          : source.getTable() == null && containsCast(sql, source.getItem().span())) {
        return false;
      }
    }
    return block.getNestedBlocks().stream()
        .allMatch(nested -> preservesColumnNames(sql, nested.block()));
  }

  private static boolean containsCast(String sql, Span span) {
    return CAST.matcher(sql).region(span.start(), span.end()).find();
  }

  private static boolean variesByExecution(Token token) {
    return token.isIdentifier()
        && (Functions.isVolatileName(token.value()) || EXECUTION_NAMES.contains(token.value()));
  }
}
