package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.sql.syntax.Expression;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bounds of an integer key. They are no part of {@link Source#getConstraint}, because
 * most ranges cover all buckets, and the planner takes a constrained table to be small.
 */
public final class KeyRanges {
  private KeyRanges() {}

  /**
   * Returns {@link BucketConstraint#ALL} unless the filters of {@code table} bound a key on both
   * sides.
   */
  public static BucketConstraint findRange(Source table) {
    for (SourceColumn column : table.getColumns()) {
      SourceColumn.Key key = column.getKey();
      if (key != null && key.isRestrictable() && key.kind().getTypeOid() == TypeOids.INT8) {
        KeyValue low = findBound(table, column, key.kind(), 1);
        KeyValue high = findBound(table, column, key.kind(), -1);
        if (low != null && high != null) {
          return new BucketConstraint.KeyRange(key.kind(), low, high);
        }
      }
    }
    return BucketConstraint.ALL;
  }

  /** {@code direction} is that of {@link Comparison}. */
  private static @Nullable KeyValue findBound(
      Source table, SourceColumn column, KeyKind kind, int direction) {
    for (Expression filter : table.getFilters()) {
      if (filter instanceof Expression.Operation between
          && between.operator() == Expression.Operator.BETWEEN
          && table.getBlock().findColumn(between.operands().getFirst()) == column) {
        return KeyValue.extractValue(between.operands().get(direction > 0 ? 1 : 2), kind);
      }
      Comparison comparison = Comparison.matchExpression(filter);
      if (comparison != null
          && comparison.direction() == direction
          && table.getBlock().findColumn(comparison.columns().getFirst()) == column) {
        return KeyValue.extractValue(comparison.values().getFirst(), kind);
      }
    }
    return null;
  }
}
