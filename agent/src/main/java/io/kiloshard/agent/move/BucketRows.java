package io.kiloshard.agent.move;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TypeOids;
import io.kiloshard.core.routing.BucketSet;
import io.kiloshard.core.routing.Buckets;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;

/** Identifies the rows that belong to buckets. */
final class BucketRows {
  /** Matches the rows of pg_constraint whose action updates the referencing row. */
  static final String UPDATING_FOREIGN_KEY_CONDITION =
      "(confupdtype IN ('c', 'n', 'd') OR confdeltype IN ('n', 'd'))";

  private BucketRows() {}

  static List<Table> listTables(Catalog catalog, BucketSet buckets) {
    return catalog.tables().stream()
        .filter(table -> !table.hasTrait(Table.Trait.PARTITIONED))
        .filter(
            table ->
                table.isDistributed()
                    || table.kind() == Table.Kind.UNSHARDED
                        && buckets.contains(Buckets.HOME_BUCKET))
        .toList();
  }

  /** Returns the FROM and WHERE clauses that select the rows, with the alias {@code t}. */
  static String formatSelection(Table table, BucketSet buckets) {
    return "FROM " + table.name().toSql() + " t WHERE " + table.formatBucketCondition("t", buckets);
  }

  /** Computes a row's bucket. A primary key contains the routing ID or the shard key. */
  static int computeBucket(Table table, Map<String, @Nullable String> textValues) {
    if (!table.isDistributed()) {
      return Buckets.HOME_BUCKET;
    }
    String key = textValues.get(table.shardKey());
    if (key == null || table.kind() == Table.Kind.CHILD) {
      return Buckets.extractFromId(
          Long.parseLong(
              key != null ? key : Objects.requireNonNull(textValues.get(table.routingId()))));
    }
    return switch (table.getShardKeyColumn().typeOid()) {
      case TypeOids.INT2, TypeOids.INT4, TypeOids.INT8 -> Buckets.hashInteger(Long.parseLong(key));
      case TypeOids.UUID -> Buckets.hashUuid(UUID.fromString(key));
      default -> Buckets.hashText(key);
    };
  }

  /** Throws {@code error} unless it reports an undefined table. */
  static void ignoreDroppedTable(SQLException error) throws SQLException {
    if (!PSQLState.UNDEFINED_TABLE.getState().equals(error.getSQLState())) {
      throw error;
    }
  }
}
