package io.kiloshard.core.catalog;

import io.kiloshard.core.catalog.Table.Kind;
import io.kiloshard.core.error.SqlException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A shard can enforce a foreign key only if it has both rows. */
public final class ForeignKeyLocality {
  private ForeignKeyLocality() {}

  /** Returns the error for the first foreign key of {@code catalog} that reaches other buckets. */
  public static Optional<SqlException> findViolation(Catalog catalog) {
    for (Table table : catalog.tables()) {
      for (ForeignKey key : table.foreignKeys()) {
        Table target = catalog.findTable(key.target()).orElseThrow();
        if (!isLocal(table, key.columns(), target, key.targetColumns())) {
          return Optional.of(createError(table, key.columns(), target));
        }
      }
    }
    return Optional.empty();
  }

  public static void requireLocalKey(
      Table table, List<String> columns, Table target, List<String> targetColumns) {
    if (!isLocal(table, columns, target, targetColumns)) {
      throw createError(table, columns, target);
    }
  }

  public static boolean decidesBucket(Table table, String column) {
    return column.equals(table.shardKey()) || column.equals(table.routingId());
  }

  private static boolean isLocal(
      Table table, List<String> columns, Table target, List<String> targetColumns) {
    return target.kind() == Kind.REFERENCE
        || table.kind() == Kind.UNSHARDED && target.kind() == Kind.UNSHARDED
        || IntStream.range(0, Math.min(columns.size(), targetColumns.size()))
            .anyMatch(
                index -> isColocated(table, columns.get(index), target, targetColumns.get(index)));
  }

  private static boolean isColocated(
      Table table, String column, Table target, String targetColumn) {
    return decidesBucket(table, column)
        && decidesBucket(target, targetColumn)
        && isHashed(table, column) == isHashed(target, targetColumn);
  }

  private static boolean isHashed(Table table, String column) {
    return table.kind() == Kind.SHARDED && column.equals(table.shardKey());
  }

  private static SqlException createError(Table table, List<String> columns, Table target) {
    return SqlException.unsupported(
        "a foreign key from %s to rows of %s in other buckets is not supported across shards (table %s)"
            .formatted(columns, target.name(), table.name()),
        "Include both tables' shard keys in it, or make "
            + target.name()
            + " a reference table or this table's parent.");
  }
}
