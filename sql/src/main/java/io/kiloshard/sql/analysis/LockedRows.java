package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Expression.Operation;
import io.kiloshard.sql.syntax.Expression.Operator;
import io.kiloshard.sql.syntax.Modification;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the statements that first lock rows and then write only those, as a job queue does.
 */
public final class LockedRows {
  private LockedRows() {}

  /** Tests whether two blocks each select rows to write or lock by a condition of their own. */
  public static boolean hasIndependentTargets(Analysis analysis) {
    return Stream.concat(
                analysis.writes().stream()
                    .filter(write -> write.statement instanceof Modification)
                    .map(write -> write.sources.getFirst()),
                analysis.lockingBlocks().stream()
                    .flatMap(block -> block.subtreeSources.stream())
                    .filter(source -> source.isLocked && source.table != null))
            .filter(target -> !isConfinedToLockedRows(target))
            // Each reference to a WITH entry has a block of its own.
            .map(target -> target.block.statement.span())
            .distinct()
            .count()
        > 1;
  }

  /** Tests whether a unique key of {@code target} must equal that of a row from a locking query. */
  private static boolean isConfinedToLockedRows(Source target) {
    Table table = target.table;
    // By the subquery that supplies them, since two references can combine different rows.
    var namesBySupplier = new HashMap<Block, Set<String>>();
    for (Source.Lookup lookup : target.lookups) {
      Source partner = lookup.partner().source;
      if (partner != null && partner.subquery != null) {
        addColumn(target, lookup.column(), lookup.partner(), partner.subquery, namesBySupplier);
      }
    }
    Expression where = target.block.getWhere();
    if (where != null) {
      Comparison.flattenOperands(where, Operator.AND)
          .forEach(conjunct -> addSubqueryColumns(target, conjunct, namesBySupplier));
    }
    return table != null
        && table.indexes().stream()
            .anyMatch(
                index ->
                    index.unique()
                        && namesBySupplier.values().stream()
                            .anyMatch(names -> names.containsAll(index.getColumnNames())));
  }

  /** Handles {@code IN (query)}, {@code = (query)} and {@code = ANY (ARRAY(query))}. */
  private static void addSubqueryColumns(
      Source target, Expression conjunct, Map<Block, Set<String>> namesBySupplier) {
    if (!(conjunct instanceof Operation(var _, Operator operator, List<Expression> operands))
        || !Set.of(Operator.IN_QUERY, Operator.EQUAL, Operator.IN_ARRAY).contains(operator)
        || operands.size() != 2) {
      return;
    }
    Expression query =
        operands.getLast() instanceof Operation array && array.operator() == Operator.ARRAY_QUERY
            ? array.operands().getFirst()
            : operands.getLast();
    List<Expression> fields =
        operands.getFirst() instanceof Operation row && row.operator() == Operator.ROW
            ? row.operands()
            : List.of(operands.getFirst());
    for (Block.Nested nested : target.block.nestedBlocks) {
      Block supplier = nested.block();
      if (nested.span().equals(query.span()) && supplier.outputs.size() == fields.size()) {
        for (int index = 0; index < fields.size(); index++) {
          addColumn(
              target,
              target.block.findColumn(fields.get(index)),
              supplier.outputs.get(index).term().column(),
              supplier,
              namesBySupplier);
        }
      }
    }
  }

  private static void addColumn(
      Source target,
      @Nullable SourceColumn column,
      @Nullable SourceColumn value,
      Block supplier,
      Map<Block, Set<String>> namesBySupplier) {
    SourceColumn origin = findOrigin(value);
    Column definition = column == null ? null : column.findDefinition();
    if (column != null
        && definition != null
        && target.equals(column.source)
        && origin != null
        && origin.source != null
        && origin.source.isLocked
        && supplier.subtreeSources.contains(origin.source)
        && origin.source.table != null
        && origin.source.table.equals(target.table)
        && definition.equals(origin.findDefinition())) {
      namesBySupplier.computeIfAbsent(supplier, _ -> new HashSet<>()).add(definition.name());
    }
  }

  /** Follows plain references through subqueries to a column of a table. */
  private static @Nullable SourceColumn findOrigin(@Nullable SourceColumn column) {
    Source source = column == null ? null : column.source;
    if (source == null || source.subquery == null) {
      return column;
    }
    Block query = source.subquery;
    int index = source.columns.indexOf(column);
    return query.getSelect() == null
            || query.hasTrait(Block.Trait.UNKNOWN_OUTPUTS)
            || index < 0
            || index >= query.outputs.size()
        ? null
        : findOrigin(query.outputs.get(index).term().column());
  }
}
