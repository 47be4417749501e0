package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.shard.PageQuery;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.core.shard.WriteScope;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Comparison;
import io.kiloshard.sql.analysis.EffectAnalyzer;
import io.kiloshard.sql.analysis.KeyKind;
import io.kiloshard.sql.analysis.KeyValue;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.analysis.Term;
import io.kiloshard.sql.plan.CacheablePage;
import io.kiloshard.sql.plan.Invalidation;
import io.kiloshard.sql.plan.PartitionFilter;
import io.kiloshard.sql.plan.RenumberedSql;
import io.kiloshard.sql.plan.SqlTemplate;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.QueryBody;
import io.kiloshard.sql.syntax.SortItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes a sorted SELECT of plain columns from one partition of one sharded table. */
final class CacheablePagePlanner {
  private final String sql;
  private final Block block;
  private final Table table;

  /** The top-level table of a partition, whose writes invalidate its pages too. */
  private final Table rootTable;

  private final EffectAnalyzer effects;
  private final int[] parameterTypes;
  private final List<Expression> filters = new ArrayList<>();
  private List<KeyValue> cursor = List.of();
  private boolean includesCursor = true;

  private CacheablePagePlanner(Analysis analysis, Table table, int[] parameterTypes) {
    this.sql = analysis.sql();
    this.block = analysis.root();
    this.table = table;
    rootTable = analysis.catalog().getPartitionRoot(table);
    effects = new EffectAnalyzer(analysis);
    this.parameterTypes = parameterTypes;
  }

  /** Returns null for any other statement. */
  static @Nullable CacheablePage planPage(Analysis analysis, int[] parameterTypes) {
    Block block = analysis.root();
    QueryBody.Select select = block.getSelect();
    if (select == null
        || select.where() == null
        || select.isDistinct()
        || block.getSources().size() != 1
        || block.getSortTerms().isEmpty()
        || block.hasTrait(Block.Trait.AGGREGATED)
        || block.hasTrait(Block.Trait.UNKNOWN_OUTPUTS)
        || !analysis.features().isEmpty()) {
      return null;
    }
    Source source = block.getSources().getFirst();
    return source.isDistributed() && source.isPlainTable() && !excludesPartitions(analysis, source)
        ? new CacheablePagePlanner(analysis, requireNonNull(source.getTable()), parameterTypes)
            .planSelect(select.where())
        : null;
  }

  private static boolean excludesPartitions(Analysis analysis, Source source) {
    return requireNonNull(source.getTable()).hasTrait(Table.Trait.PARTITIONED)
        && Lexer.tokenize(source.getItem().span().getText(analysis.sql())).getFirst().is("only");
  }

  /** Returns null unless the statement is a query whose result depends only on one partition. */
  static @Nullable PartitionFilter findPartitionFilter(Analysis analysis) {
    Block block = analysis.root();
    QueryBody.Select select = block.getSelect();
    if (select == null
        || select.where() == null
        || block.getSources().size() != 1
        || block.getSubtreeSources().size() != 1
        || !analysis.writes().isEmpty()
        || !analysis.lockingBlocks().isEmpty()
        || !analysis.features().isEmpty()) {
      return null;
    }
    Source source = block.getSources().getFirst();
    if (!source.isDistributed() || !source.isPlainTable()) {
      return null;
    }
    Table table = requireNonNull(source.getTable());
    var planner = new CacheablePagePlanner(analysis, table, new int[0]);
    planner.filters.addAll(Comparison.flattenOperands(select.where(), Expression.Operator.AND));
    for (Column column : planner.listPartitionColumns()) {
      KeyValue value = planner.findEqualValue(column);
      if (value != null) {
        return new PartitionFilter(WriteScope.PartitionColumn.of(planner.rootTable, column), value);
      }
    }
    return null;
  }

  private @Nullable CacheablePage planSelect(Expression where) {
    List<Term> terms =
        Stream.concat(block.getOutputTerms().stream(), block.getSortTerms().stream()).toList();
    List<Column> columns =
        terms.stream().flatMap(term -> findColumn(term.column()).stream()).toList();
    if (columns.size() < terms.size()) {
      return null;
    }
    List<Column> sortColumns = columns.subList(block.getOutputs().size(), columns.size());
    List<Expression> conjuncts = Comparison.flattenOperands(where, Expression.Operator.AND);
    // One end of a range usually lies beyond the first rows, so a range selects a listing of its
    // own.
    boolean hasRange =
        conjuncts.stream()
                .map(Comparison::matchExpression)
                .filter(
                    comparison ->
                        comparison != null
                            && comparison.direction() != 0
                            && refersTo(comparison.columns().getFirst(), sortColumns.getFirst()))
                .count()
            > 1;
    for (Expression conjunct : conjuncts) {
      Comparison comparison = Comparison.matchExpression(conjunct);
      if (comparison == null
          || !cursor.isEmpty()
          || hasRange && comparison.columns().size() == 1
          || !extractCursor(comparison, sortColumns)) {
        filters.add(conjunct);
      }
    }
    if (filters.stream().anyMatch(filter -> filter.containsMatch(this::mayVary))) {
      return null;
    }
    for (Column column : listPartitionColumns()) {
      KeyValue value = findEqualValue(column);
      if (value != null) {
        CacheablePage page = createPage(where, columns, column, value);
        return page.isCacheable() || page.indexQuery() != null ? page : null;
      }
    }
    return null;
  }

  private List<Column> listPartitionColumns() {
    return Invalidation.listPartitionColumns(rootTable).stream()
        .flatMap(column -> table.findColumn(column.name()).stream())
        .toList();
  }

  private CacheablePage createPage(
      Expression where, List<Column> columns, Column partitionColumn, KeyValue partitionValue) {
    Source source = block.getSources().getFirst();
    RenumberedSql prefix =
        new SqlTemplate(
                "SELECT %s, %s FROM %s WHERE %s"
                    .formatted(
                        columns.stream()
                            .map(column -> SqlText.quoteIdentifier(column.name()))
                            .collect(joining(", ")),
                        table.formatBucketExpression(source.getQualifier()),
                        source.getItem().span().getText(sql),
                        filters.stream()
                            .map(filter -> '(' + filter.span().getText(sql) + ')')
                            .collect(joining(" AND "))))
            .renderSql();
    int[] types = prefix.selectTypes(parameterTypes);
    String filteredSql =
        prefix.sql() + " AND " + table.formatBucketFilter(source.getQualifier(), types.length + 1);
    return new CacheablePage(
        rootTable,
        effects.addLateralSql(
            new ShardStatement(
                prefix.sql(),
                filteredSql,
                types,
                ShardStatement.Access.READ,
                null,
                effects.findEffects(Lexer.tokenize(prefix.sql()), true))),
        prefix,
        WriteScope.PartitionColumn.of(rootTable, partitionColumn),
        partitionValue,
        cursor,
        includesCursor,
        findProjection(columns, partitionColumn),
        filters.stream()
            .noneMatch(filter -> filter.containsMatch(CacheablePagePlanner::mayDependOnClock)),
        new IndexQueryPlanner(sql, block, table, effects, parameterTypes)
            .planQuery(where, columns, partitionColumn));
  }

  /** Returns null unless an agent can tell from a written row alone where it belongs. */
  private PageQuery.@Nullable Projection findProjection(
      List<Column> columns, Column partitionColumn) {
    List<Column> sortColumns = columns.subList(block.getOutputs().size(), columns.size());
    List<String> keyNames =
        Stream.concat(sortColumns.stream().filter(Column::notNull), Stream.of(partitionColumn))
            .map(Column::name)
            .toList();
    if (filters.size() > 1
        || table.hasTrait(Table.Trait.PARTITION)
        || requireNonNull(Comparison.matchExpression(filters.getFirst())).columns().size() > 1
        // Returning a virtual column evaluates it, which could fail the write.
        || columns.stream().anyMatch(column -> column.generation() == Column.Generation.COMPUTED)
        || table.indexes().stream()
            .noneMatch(index -> index.unique() && keyNames.containsAll(index.getColumnNames()))) {
      return null;
    }
    int lastTypeOid = sortColumns.getLast().typeOid();
    return new PageQuery.Projection(
        columns.stream().map(Column::name).toList(),
        sortColumns.stream().map(Column::name).toList(),
        Invalidation.listPartitionColumns(table).indexOf(partitionColumn),
        lastTypeOid == TypeOids.INT4
            || lastTypeOid == TypeOids.INT8
            || lastTypeOid == TypeOids.UUID);
  }

  /** Accepts a condition that removes exactly the rows before some position in the sort order. */
  private boolean extractCursor(Comparison comparison, List<Column> sortColumns) {
    if (comparison.columns().size() > sortColumns.size()) {
      return false;
    }
    List<SortItem> orderBy = ((Query) block.getStatement()).orderBy();
    var values = new ArrayList<KeyValue>();
    for (int index = 0; index < comparison.columns().size(); index++) {
      Column column = sortColumns.get(index);
      KeyValue value = extractValue(comparison.values().get(index), column);
      if (value == null
          || !column.notNull()
          || !refersTo(comparison.columns().get(index), column)
          || comparison.direction() != (orderBy.get(index).descending() ? -1 : 1)) {
        return false;
      }
      values.add(value);
    }
    cursor = values;
    includesCursor = comparison.isInclusive();
    return true;
  }

  private @Nullable KeyValue findEqualValue(Column column) {
    for (Expression filter : filters) {
      Comparison comparison = Comparison.matchExpression(filter);
      if (comparison != null
          && comparison.direction() == 0
          && refersTo(comparison.columns().getFirst(), column)) {
        return extractValue(comparison.values().getFirst(), column);
      }
    }
    return null;
  }

  private @Nullable KeyValue extractValue(Expression expression, Column column) {
    return switch (column.typeOid()) {
      case TypeOids.INT2, TypeOids.INT4, TypeOids.INT8 ->
          KeyValue.extractValue(expression, KeyKind.INTEGER);
      case TypeOids.TEXT, TypeOids.VARCHAR -> KeyValue.extractValue(expression, KeyKind.TEXT);
      case TypeOids.UUID -> KeyValue.extractValue(expression, KeyKind.UUID);
      case TypeOids.TIMESTAMP -> extractTimestamp(expression, "timestamp");
      case TypeOids.TIMESTAMPTZ -> extractTimestamp(expression, "timestamptz");
      default -> null;
    };
  }

  private static @Nullable KeyValue extractTimestamp(Expression expression, String typeName) {
    if (expression instanceof Expression.Cast cast) {
      return cast.typeName().equals(typeName) && !cast.hasModifier()
          ? extractTimestamp(cast.operand(), typeName)
          : null;
    }
    return KeyValue.extractValue(expression, KeyKind.TEXT);
  }

  /** Tests for a node that depends on more than the row, the parameters and the time. */
  private boolean mayVary(Expression node) {
    return switch (node) {
      case Expression.Operation _,
          Expression.Cast _,
          Expression.Literal _,
          Expression.Parameter _ ->
          false;
      case Expression.ColumnReference _ -> findColumn(block.findColumn(node)).isEmpty();
      default -> true;
    };
  }

  private static boolean mayDependOnClock(Expression node) {
    return node instanceof Expression.Literal literal
        && CacheablePage.mayDependOnClock(literal.value());
  }

  private boolean refersTo(Expression reference, Column column) {
    return findColumn(block.findColumn(reference)).filter(column::equals).isPresent();
  }

  private Optional<Column> findColumn(@Nullable SourceColumn column) {
    return column == null ? Optional.empty() : table.findColumn(column.getName());
  }
}
