package io.kiloshard.sql.analysis;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.syntax.Expression;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.QueryBody;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives {@code b.x = $1} from {@code a.x = $1} and a join on {@code a.x = b.x}. */
final class ConstantPropagation {
  static final Set<Integer> INTEGER_TYPES = Set.of(TypeOids.INT2, TypeOids.INT4, TypeOids.INT8);

  private ConstantPropagation() {}

  static void propagateConstants(String sql, Block root) {
    for (Source source : root.subtreeSources) {
      for (Source.Lookup lookup : source.lookups) {
        SourceColumn target = findTableColumn(lookup.column());
        var excluded = new HashSet<>(Set.of(lookup.column()));
        excluded.addAll(listUpdatedColumns(source));
        Expression value = target == null ? null : findConstant(lookup.partner(), target, excluded);
        if (target != null && value != null) {
          Source table = requireNonNull(target.source);
          (table == source ? table.impliedFilters : table.pushedFilters)
              .add(target.sql + " = " + value.span().getText(sql));
          if (target.key != null) {
            table.constraints.add(ListedValues.findKey(value, target.key.kind()));
          }
        }
      }
    }
  }

  /**
   * Returns the columns that {@code reader} may see with other values than WHERE has, because it is
   * in the RETURNING list of an UPDATE.
   */
  private static List<SourceColumn> listUpdatedColumns(Source reader) {
    for (Block block = reader.block; block != null; block = block.parent) {
      if (block.statement instanceof Modification update
          && !update.mayDelete()
          && reader.item.span().start() >= update.whereEnd()) {
        // A trigger or a generation expression can change any column that does not locate the row.
        return block.sources.getFirst().columns.stream()
            .filter(column -> column.key == null)
            .toList();
      }
    }
    return List.of();
  }

  /**
   * Follows {@code column} into derived tables, for as long as a condition on it can move there.
   */
  private static @Nullable SourceColumn findTableColumn(SourceColumn column) {
    Source source = column.source;
    Block subquery = source == null ? null : source.subquery;
    if (source == null || subquery == null) {
      return column.findDefinition() == null ? null : column;
    }
    QueryBody.Select select = subquery.getSelect();
    int index = source.columns.indexOf(column);
    if (select == null
        || select.hasGroupingSets()
        || subquery.hasTrait(Block.Trait.NONDETERMINISTIC)
        || subquery.hasTrait(Block.Trait.UNKNOWN_OUTPUTS)
        || index >= subquery.outputs.size()) {
      return null;
    }
    SourceColumn origin = subquery.outputs.get(index).term().column();
    return origin == null
            || origin.source == null
            || origin.source.block != subquery
            || origin.source.isNullable
        ? null
        : findTableColumn(origin);
  }

  /** Returns a literal or parameter that {@code column} equals, and that suits {@code target}. */
  private static @Nullable Expression findConstant(
      SourceColumn column, SourceColumn target, Set<SourceColumn> visited) {
    Source source = column.source;
    Column definition = column.findDefinition();
    Column targetDefinition = requireNonNull(target.findDefinition());
    if (source == null
        || definition == null
        || !haveIdenticalValues(definition, targetDefinition)
        || !visited.add(column)) {
      return null;
    }
    for (Expression filter : source.filters) {
      Comparison comparison = Comparison.matchExpression(filter);
      if (comparison != null
          && comparison.direction() == 0
          && source.block.findColumn(comparison.columns().getFirst()) == column) {
        Expression value = comparison.values().getFirst();
        // An untyped string could be out of range for a narrower integer type.
        if (definition.typeOid() == targetDefinition.typeOid()
            || !(value instanceof Expression.Literal literal)
            || literal.kind() == Expression.LiteralKind.NUMBER) {
          return value;
        }
      }
    }
    return source.lookups.stream()
        .filter(lookup -> lookup.column() == column)
        .map(lookup -> findConstant(lookup.partner(), target, visited))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Tests whether equal values of the two columns compare alike with any third value. */
  private static boolean haveIdenticalValues(Column left, Column right) {
    return left.typeOid() == right.typeOid()
        ? Source.hasExactEquality(left) && Source.hasExactEquality(right)
        : INTEGER_TYPES.contains(left.typeOid()) && INTEGER_TYPES.contains(right.typeOid());
  }
}
