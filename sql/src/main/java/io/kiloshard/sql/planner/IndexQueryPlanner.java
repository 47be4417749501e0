package io.kiloshard.sql.planner;

import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.GlobalIndexSql;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Comparison;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.plan.CacheablePage;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.SortItem;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the query on a global index from a page that {@link CacheablePagePlanner} has recognized.
 */
record IndexQueryPlanner(
    String sql, Block block, Table table, EffectAnalyzer effects, int[] parameterTypes) {
  /**
   * Uses the index that covers most. Returns null if none has the order of the page.
   *
   * @param columns the visible columns, and then the sort columns
   */
  CacheablePage.@Nullable IndexQuery planQuery(
      Expression where, List<Column> columns, Column partitionColumn) {
    List<Column> sortColumns = columns.subList(block.getOutputs().size(), columns.size());
    List<SortItem> orderBy = ((Query) block.getStatement()).orderBy();
    if (orderBy.stream().map(SortItem::descending).distinct().count() > 1
        || sortColumns.stream().anyMatch(column -> column.collation() != null)) {
      return null;
    }
    List<String> keys =
        Stream.concat(Stream.of(partitionColumn), sortColumns.stream()).map(Column::name).toList();
    return table.globalIndexes().stream()
        .filter(
            index ->
                index.isReady()
                    && index.hasOutbox()
                    && Collections.indexOfSubList(index.columns(), keys) == 0)
        .map(index -> new GlobalIndexSql(table, index))
        .filter(GlobalIndexSql::keyDecidesBucket)
        .map(index -> createQuery(index, where, columns))
        .flatMap(Optional::stream)
        .min(Comparator.comparing(CacheablePage.IndexQuery::coverage))
        .orElse(null);
  }

  private Optional<CacheablePage.IndexQuery> createQuery(
      GlobalIndexSql index, Expression where, List<Column> columns) {
    // A subquery takes the table's place, and so cannot have its schema.
    if (where.containsMatch(
        node ->
            node instanceof Expression.ColumnReference reference && reference.names().size() > 2)) {
      return Optional.empty();
    }
    List<Expression> conjuncts = Comparison.flattenOperands(where, Expression.Operator.AND);
    List<Expression> conditions =
        conjuncts.stream()
            .filter(conjunct -> !conjunct.containsMatch(node -> isUncovered(node, index)))
            .toList();
    List<String> usedNames =
        table.columns().stream()
            .map(Column::name)
            .filter(
                name ->
                    columns.stream().anyMatch(column -> column.name().equals(name))
                        || where.containsMatch(
                            node ->
                                node instanceof Expression.ColumnReference reference
                                    && reference.names().getLast().equals(name)))
            .toList();
    String qualifier = block.getSources().getFirst().getQualifier();
    // The subquery on the table reads no row, but makes PostgreSQL check the privileges and take
    // the lock. It precedes the entries, because the removal of a partition locks them in this
    // order.
    String text =
        "SELECT %s, kiloshard_bucket FROM (SELECT %s, bucket::pg_catalog.int4 AS kiloshard_bucket FROM (SELECT WHERE NOT EXISTS (SELECT %s FROM %s WHERE false)) table_check, %s WHERE NOT is_deleted) %s WHERE %s"
            .formatted(
                columns.stream()
                    .map(column -> SqlText.quoteIdentifier(column.name()))
                    .collect(joining(", ")),
                usedNames.stream()
                    .map(
                        name ->
                            index.findEntryColumn(name).orElse("NULL")
                                + " AS "
                                + SqlText.quoteIdentifier(name))
                    .collect(joining(", ")),
                usedNames.stream().map(SqlText::quoteIdentifier).collect(joining(", ")),
                table.name().toSql(),
                index.index().entries().toSql(),
                qualifier,
                conditions.stream()
                    .map(condition -> '(' + condition.span().getText(sql) + ')')
                    .collect(joining(" AND ")));
    // Without the equality on its first column, the index would return other partitions too.
    if (conditions.stream().noneMatch(condition -> selectsPartition(condition, index))) {
      return Optional.empty();
    }
    var readEffects =
        new Effects(
            List.of(table.name(), index.index().entries()),
            List.of(),
            effects.findEffects(Lexer.tokenize(text), false).flags());
    PageQuery.Coverage coverage =
        conditions.size() < conjuncts.size()
            ? PageQuery.Coverage.CANDIDATES
            : columns.stream().allMatch(column -> index.findEntryColumn(column.name()).isPresent())
                ? PageQuery.Coverage.ROWS
                : PageQuery.Coverage.KEYS;
    return Optional.of(
        new CacheablePage.IndexQuery(
            index,
            new ShardStatement(
                text, null, parameterTypes, ShardStatement.Access.READ, null, readEffects),
            coverage));
  }

  private static boolean selectsPartition(Expression condition, GlobalIndexSql index) {
    Comparison comparison = Comparison.matchExpression(condition);
    return comparison != null
        && comparison.direction() == 0
        && comparison
            .columns()
            .getFirst()
            .names()
            .getLast()
            .equals(index.getPartitionColumn().name());
  }

  /** Entries have the default collation. */
  private boolean isUncovered(Expression node, GlobalIndexSql index) {
    return node instanceof Expression.ColumnReference reference
        && table
            .findColumn(reference.names().getLast())
            .filter(
                column ->
                    column.collation() == null && index.findEntryColumn(column.name()).isPresent())
            .isEmpty();
  }
}
