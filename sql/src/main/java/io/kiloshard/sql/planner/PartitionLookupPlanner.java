package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Index;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Comparison;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.plan.MergeSortNode;
import io.kiloshard.sql.plan.PlanningContext;
import io.kiloshard.sql.syntax.Expression;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives an unsorted read of one partition, such as the orders that a join needs for one merchant,
 * the order of an index. The page cache or a global index can then answer it.
 */
final class PartitionLookupPlanner {
  private PartitionLookupPlanner() {}

  /**
   * Returns null unless {@code lookup} selects plain columns by a partition column alone. With
   * another condition, the order could keep PostgreSQL from using a more selective index.
   */
  static @Nullable MergeSortNode planPage(ShardStatement lookup, PlanningContext context) {
    var planner = new StatementPlanner(context);
    int[] types = lookup.parameterTypes();
    Block query = planner.parseText(lookup.sql(), types).getAnalysis().root();
    List<Index.Key> sortKeys = findSortKeys(query);
    if (sortKeys.isEmpty()) {
      return null;
    }
    String sql =
        sortKeys.stream()
            .map(key -> formatSortKey(query.getSources().getFirst().getQualifier(), key))
            .collect(joining(", ", lookup.sql() + " ORDER BY ", ""));
    Analysis sorted = planner.parseText(sql, types).getAnalysis();
    return CacheablePagePlanner.planPage(sorted, types) != null
            && DistributedPlanner.planStatement(
                    sorted, context.describeStatement(lookup.sql(), types), context)
                instanceof MergeSortNode page
        ? page
        : null;
  }

  /** Returns the keys after the partition column, from a global index if there is one. */
  private static List<Index.Key> findSortKeys(Block query) {
    Expression where = query.getWhere();
    Comparison equality = where == null ? null : Comparison.matchExpression(where);
    if (equality == null
        || equality.direction() != 0
        || equality.columns().size() != 1
        || query.getSubtreeSources().size() != 1) {
      return List.of();
    }
    Source source = query.getSources().getFirst();
    Table table = source.getTable();
    if (table == null || !source.isPlainTable() || requireNonNull(query.getSelect()).isDistinct()) {
      return List.of();
    }
    String columnName = equality.columns().getFirst().names().getLast();
    return table.indexes().stream()
        .filter(
            index -> index.keys().size() > 1 && index.keys().getFirst().column().equals(columnName))
        .max(
            Comparator.comparing(
                index ->
                    table.globalIndexes().stream()
                        .anyMatch(global -> global.name().equals(index.name()))))
        .map(index -> index.keys().subList(1, index.keys().size()))
        .orElse(List.of());
  }

  private static String formatSortKey(String qualifier, Index.Key key) {
    return qualifier
        + '.'
        + SqlText.quoteIdentifier(key.column())
        + (key.descending() ? " DESC" : "")
        + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }
}
