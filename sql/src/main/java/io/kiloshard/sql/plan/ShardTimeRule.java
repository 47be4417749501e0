package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.BucketConstraint;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.insert.InsertDefaults;
import io.kiloshard.sql.lexer.Lexer;
import io.kiloshard.sql.lexer.Token;
import io.kiloshard.sql.model.Expression;
import io.kiloshard.sql.model.Insert;
import io.kiloshard.sql.model.QueryBody.ValuesRow;
import io.kiloshard.sql.rewrite.TransactionTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the writes whose {@code now()} comes from their shard in autocommit, so that it equals
 * the {@code now()} of a CHECK constraint. One shard statement must evaluate every call.
 */
public final class ShardTimeRule {
  private ShardTimeRule() {}

  public static boolean isApplicable(Analysis analysis) {
    Table table = analysis.findTarget();
    if (table == null
        || !table.hasTimeChecks()
        || table.kind() == Table.Kind.REFERENCE
        || !table.globalIndexes().isEmpty()
        || Lexer.tokenize(analysis.sql()).getFirst().is("with")
        || usesStatementTime(analysis.sql())
        || table.columns().stream()
            .anyMatch(column -> usesStatementTime(column.defaultExpression()))) {
      return false;
    }
    return table.isDistributed() && analysis.root().getStatement() instanceof Insert insert
        ? insertsOnOneShard(analysis.sql(), insert, table)
        : isSingleBucket(Route.planRoute(analysis).buckets());
  }

  private static boolean isSingleBucket(BucketConstraint buckets) {
    return switch (buckets) {
      case BucketConstraint.Home _, BucketConstraint.Key _ -> true;
      case BucketConstraint.Intersection(var parts) ->
          parts.stream().anyMatch(ShardTimeRule::isSingleBucket);
      case BucketConstraint.KeyArray _, BucketConstraint.Union _ -> false;
    };
  }

  private static boolean insertsOnOneShard(String sql, Insert insert, Table table) {
    List<ValuesRow> rows = InsertDefaults.findValuesRows(insert);
    if (rows == null || rows.size() != 1) {
      return false;
    }
    List<String> names =
        insert.columns().isEmpty()
            ? table.columns().stream().map(Column::name).toList()
            : insert.columns();
    List<Expression> cells = rows.getFirst().cells();
    for (int index = 0; index < Math.min(names.size(), cells.size()); index++) {
      Expression cell = cells.get(index);
      if (cell.containsMatch(Expression.Subquery.class::isInstance)
          || readsTimeBeforeRouting(table, names.get(index), cell.span().getText(sql))) {
        return false;
      }
    }
    return table.columns().stream()
        .noneMatch(
            column -> readsTimeBeforeRouting(table, column.name(), column.defaultExpression()));
  }

  /** An earlier statement evaluates keys, and values that use a sequence. */
  private static boolean readsTimeBeforeRouting(
      Table table, String columnName, @Nullable String expression) {
    if (expression == null) {
      return false;
    }
    List<Token> tokens = Lexer.tokenize(expression);
    return TransactionTime.usesStartTime(expression, tokens)
        && (KeyKind.findForColumn(table, columnName) != null
            || tokens.stream().anyMatch(token -> Functions.isHomeWriterName(token.value())));
  }

  /** That time comes from the proxy, and must not precede {@code now()}. */
  private static boolean usesStatementTime(@Nullable String sql) {
    return sql != null && TransactionTime.replaceStatementTime(sql, Lexer.tokenize(sql), 1) != null;
  }
}
