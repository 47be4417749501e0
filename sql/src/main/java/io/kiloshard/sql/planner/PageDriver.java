package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.analysis.Term;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.PlanningContext;
import io.kiloshard.sql.plan.SqlTemplate;
import io.kiloshard.sql.syntax.Query;
import io.kiloshard.sql.syntax.SortItem;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sharded table whose columns begin a query's ORDER BY. Joining its leading rows yields the
 * leading rows of the result.
 *
 * @param sortItems the leading entries of ORDER BY that are columns of {@code source}
 */
record PageDriver(
    Analysis analysis, Source source, List<SortItem> sortItems, List<SourceColumn> sortColumns) {
  /**
   * Returns null unless the statement is a page of which each row derives from one row of such a
   * table.
   */
  static @Nullable PageDriver findDriver(Analysis analysis) {
    Block root = analysis.root();
    if (!(root.getStatement() instanceof Query query)
        || query.limit() == null
        || query.withTies()
        || root.hasWindows()
        || !root.getDistinctTerms().isEmpty()
        || !analysis.lockingBlocks().isEmpty()
        || analysis.hasFeature(Analysis.Feature.WRITES_HOME)) {
      return null;
    }
    Source source =
        root.getSources().stream()
            .filter(table -> table.isDistributed() && table.isPlainTable() && !table.isNullable())
            .filter(
                table ->
                    root.getSortTerms().stream().limit(1).allMatch(term -> isColumnOf(term, table)))
            .max(Comparator.comparing(TableFetcher::estimateSelectivity))
            .orElse(null);
    if (source == null) {
      return null;
    }
    List<SourceColumn> columns =
        root.getSortTerms().stream()
            .takeWhile(term -> isColumnOf(term, source))
            .map(term -> requireNonNull(term.column()))
            .toList();
    return new PageDriver(analysis, source, query.orderBy().subList(0, columns.size()), columns);
  }

  private static boolean isColumnOf(Term term, Source table) {
    return term.column() != null && term.column().getSource() == table;
  }

  /** Tests whether any prefix of the table, however it cuts ties, yields a prefix of the result. */
  boolean determinesOrder() {
    Block root = analysis.root();
    List<SourceColumn> primaryKey = source.getPrimaryKey();
    return (sortColumns.size() == root.getSortTerms().size()
            || !primaryKey.isEmpty() && sortColumns.containsAll(primaryKey))
        && (!root.hasTrait(Block.Trait.AGGREGATED) || root.groupsByPrimaryKey(source));
  }

  /** Returns the driver with only the leading sort keys that one row comparison can bound. */
  PageDriver keepComparableKeys() {
    int count = 0;
    while (count < sortItems.size()
        && sortItems.get(count).descending() == sortItems.getFirst().descending()
        && requireNonNull(sortColumns.get(count).findDefinition()).notNull()
        && !TypeOids.isUserDefined(getSortType(count))) {
      count++;
    }
    return new PageDriver(
        analysis, source, sortItems.subList(0, count), sortColumns.subList(0, count));
  }

  int getSortType(int index) {
    return requireNonNull(sortColumns.get(index).findDefinition()).typeOid();
  }

  /**
   * Plans the query for {@code columns} of the leading rows. The row count follows {@code
   * parameterTypes}.
   */
  PlanNode planPrefix(PlanningContext context, List<String> columns, int[] parameterTypes) {
    String sql = analysis.sql();
    var where = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
    source.formatFilters(sql).forEach(where::add);
    var orderBy = new StringJoiner(", ", " ORDER BY ", "").setEmptyValue("");
    for (int index = 0; index < sortItems.size(); index++) {
      orderBy.add(sortColumns.get(index).getSql() + sortItems.get(index).options().getText(sql));
    }
    String query =
        "SELECT %s FROM %s%s%s LIMIT $%d"
            .formatted(
                String.join(", ", columns),
                source.getItem().span().getText(sql),
                where,
                orderBy,
                parameterTypes.length + 1);
    return new StatementPlanner(context)
        .planPart(
            new SqlTemplate(query).renderSql(),
            IntStream.concat(IntStream.of(parameterTypes), IntStream.of(TypeOids.INT8)).toArray())
        .root();
  }

  /**
   * Returns the condition for the rows before the sort keys in the parameters after {@code
   * parameterCount}.
   */
  String formatBound(int parameterCount) {
    return "(%s) %s (%s)"
        .formatted(
            sortColumns.stream().map(SourceColumn::getSql).collect(joining(", ")),
            sortItems.getFirst().descending() ? ">" : "<",
            IntStream.rangeClosed(1, sortColumns.size())
                .mapToObj(number -> "$" + (parameterCount + number))
                .collect(joining(", ")));
  }
}
