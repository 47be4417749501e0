package io.kiloshard.sql.planner;

import static io.kiloshard.core.catalog.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.kiloshard.sql.plan.Binding;
import io.kiloshard.sql.plan.ResultColumn;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A step whose result later steps read. Each column becomes one array parameter, so that a shard
 * needs no temporary table.
 *
 * @param firstParameterIndex the zero-based index of the first column's parameter
 * @param combiner a query over this result that shrinks it by merging the rows of equal groups
 * @param isExchanged whether the rows stay in the agents, and so can be many
 */
record Intermediate(
    Binding.Role role,
    Step step,
    List<ResultColumn> columns,
    int firstParameterIndex,
    @Nullable Step combiner,
    boolean isExchanged) {
  private static final String RELATION_NAME = "kiloshard_intermediate";

  /** Returns a reference to a column of {@link #formatRelation}. */
  static String formatColumn(int index) {
    return RELATION_NAME + '.' + formatColumnName(index);
  }

  Intermediate withCombiner(@Nullable Step newCombiner) {
    return new Intermediate(role, step, columns, firstParameterIndex, newCombiner, isExchanged);
  }

  List<String> getColumnNames() {
    return columns.stream().map(ResultColumn::name).toList();
  }

  /** Returns an entry for FROM that yields the rows in order, with their types and collations. */
  String formatRelation() {
    return formatRelation(columns, firstParameterIndex, isExchanged);
  }

  static String formatRelation(List<ResultColumn> columns, int firstParameterIndex) {
    return formatRelation(columns, firstParameterIndex, false);
  }

  /** In a select list, unnest returns its rows without storing them first, in half the time. */
  private static String formatRelation(
      List<ResultColumn> columns, int firstParameterIndex, boolean streamsRows) {
    var values = new StringJoiner(", ");
    var arrays =
        streamsRows
            ? new StringJoiner("), unnest(", "(SELECT unnest(", "))")
            : new StringJoiner(", ", "unnest(", ")");
    var names = new StringJoiner(", ");
    for (int index = 0; index < columns.size(); index++) {
      ResultColumn column = columns.get(index);
      String collation = column.collation() == null ? "" : " COLLATE " + column.collation();
      values.add(formatColumnName(index) + "::" + column.typeName() + collation);
      arrays.add("$" + (firstParameterIndex + index + 1));
      names.add(formatColumnName(index));
    }
    return "(SELECT %s FROM %s u(%s)) %s".formatted(values, arrays, names, RELATION_NAME);
  }

  /** Returns a query over the relation that gives {@code values} the {@code names}. */
  String formatQuery(List<String> names, IntFunction<String> values) {
    return "SELECT " + formatSelectList(names, values) + " FROM " + formatRelation();
  }

  static String formatSelectList(List<String> names, IntFunction<String> values) {
    return IntStream.range(0, names.size())
        .mapToObj(index -> values.apply(index) + " AS " + quoteIdentifier(names.get(index)))
        .collect(joining(", "));
  }

  private static String formatColumnName(int index) {
    return "c" + (index + 1);
  }
}
