package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.Block.Trait;
import io.kiloshard.sql.analysis.Comparison;
import io.kiloshard.sql.analysis.Functions;
import io.kiloshard.sql.analysis.Source;
import io.kiloshard.sql.analysis.SourceColumn;
import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.ResultColumn;
import io.kiloshard.sql.planner.exchange.JoinClauses;
import io.kiloshard.sql.planner.exchange.PartitionHash;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Query;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Reads the table of a correlated subquery with a LIMIT by one index lookup for each key. Each
 * shard returns only its first rows of a key, and the subquery then runs unchanged over those.
 *
 * @param lookup the subquery's only condition that depends on the outer query
 */
record KeyedFetch(Source table, Source.Lookup lookup) {
  /** Returns null unless the subquery needs no row of a key beyond its LIMIT. */
  static @Nullable KeyedFetch matchTable(Source table, int[] parameterTypes) {
    Block block = table.getBlock();
    Expression where = block.getWhere();
    if (!(block.getStatement() instanceof Query query)
        || where == null
        || block.getSources().size() != 1
        || !table.isDistributed()
        || !table.isPlainTable()
        || table.getLookups().size() != 1
        || !selectsFirstRows(block, table)) {
      return null;
    }
    LimitClause range = LimitClause.extractRange(query, parameterTypes);
    Source.Lookup lookup = table.getLookups().getFirst();
    List<Expression> correlated =
        Comparison.flattenOperands(where, Expression.Operator.AND).stream()
            .filter(condition -> !table.getFilters().contains(condition))
            .toList();
    return range != null
            && range.hasLimit()
            && correlated.size() == 1
            && correlated.getFirst() instanceof Expression.Operation equality
            && equality.operator() == Expression.Operator.EQUAL
            && equality.operands().stream().allMatch(Expression.ColumnReference.class::isInstance)
            && requireNonNull(table.getTable()).indexes().stream()
                .anyMatch(index -> index.getColumnNames().indexOf(lookup.column().getName()) == 0)
        ? new KeyedFetch(table, lookup)
        : null;
  }

  private static boolean selectsFirstRows(Block block, Source table) {
    return !block.hasTrait(Trait.AGGREGATED)
        && !block.hasWindows()
        && !block.locksRows()
        && block.getDistinctTerms().isEmpty()
        && block.getOutputTerms().stream()
            .noneMatch(term -> term.containsMatch(Functions::returnsSet))
        && block.getSortTerms().stream()
            .allMatch(term -> term.column() != null && term.column().getSource() == table);
  }

  /** Tests that different values of {@code keys} match different rows. */
  boolean acceptsKeys(ResultColumn keys) {
    Column column = lookup.column().findDefinition();
    return column != null
        && column.collation() == null
        && PartitionHash.findHash(
                List.of(
                    keys, new ResultColumn("", column.typeOid(), column.typeName(), null, false)))
            != null;
  }

  boolean acceptsReferenceKeys() {
    return isReferenceColumn(lookup.partner())
        && JoinClauses.haveSameType(lookup.column(), lookup.partner());
  }

  /** Every shard has all rows of a reference table, so a step can read its keys in place. */
  static boolean isReferenceColumn(SourceColumn column) {
    Source source = column.getSource();
    return source != null
        && source.isPlainTable()
        && requireNonNull(source.getTable()).kind() == Table.Kind.REFERENCE;
  }

  /** Returns a query for the values of a reference table's column in its relevant rows. */
  static String formatReferenceKeys(SourceColumn column, String sql) {
    Source source = requireNonNull(column.getSource());
    var where = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
    source.formatFilters(sql).forEach(where::add);
    return "SELECT " + column.getSql() + " FROM " + source.getItem().span().getText(sql) + where;
  }

  /** {@code keysSql} is a query with one column. */
  String renderQuery(StepWriter writer, String keysSql) {
    Block block = table.getBlock();
    String sql = writer.planner().getSql();
    var where = new StringJoiner(" AND ");
    table.formatFilters(sql).forEach(where::add);
    where.add(lookup.column().getSql() + " = kiloshard_keys.kiloshard_key");
    if (writer.filterParameter() > 0) {
      where.add(table.formatBucketFilter(writer.filterParameter()));
    }
    var orderBy = new StringJoiner(", ", " ORDER BY ", "").setEmptyValue("");
    for (int index = 0; index < block.getSortTerms().size(); index++) {
      orderBy.add(
          requireNonNull(block.getSortTerms().get(index).column()).getSql()
              + ((Query) block.getStatement()).orderBy().get(index).options().getText(sql));
    }
    return ("SELECT kiloshard_rows.* FROM (SELECT DISTINCT * FROM (%s) k) kiloshard_keys(kiloshard_key),"
            + " LATERAL (SELECT %s FROM %s WHERE %s%s%s) kiloshard_rows")
        .formatted(
            keysSql,
            String.join(", ", TableFetcher.listColumns(table)),
            table.getItem().span().getText(sql),
            where,
            orderBy,
            ResultClauses.ofOrdinals(block, writer, List.of()).formatShardLimit());
  }
}
