package io.kiloshard.agent.admission;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.TableSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The tables whose placement has changed during this epoch. An older snapshot would read their new
 * files as an unfinished copy. Confined to the event loop.
 */
final class PlacementChanges {
  /** {@code nanos} is a time after the commit at {@code timestamp}. */
  private record Change(TableSet tables, long timestamp, long nanos) {}

  private final Map<TableName, Change> changesByTable = new HashMap<>();

  void recordCatalog(Catalog previous, Catalog next, long timestamp) {
    // After a further change of the table, its rows or claims may have another name.
    changesByTable.replaceAll(
        (name, change) ->
            previous.findTable(name).equals(next.findTable(name))
                ? change
                : new Change(TableSet.ALL, change.timestamp, change.nanos));
    for (Table table : next.tables()) {
      if (previous.findTable(table.name()).filter(old -> hasOtherBuckets(old, table)).isPresent()) {
        var names = new ArrayList<>(List.of(table.name()));
        table.globalUniqueKeys().forEach(key -> names.add(key.claims()));
        changesByTable.merge(
            table.name(),
            new Change(TableSet.of(names), timestamp, Environment.getNanos()),
            (old, change) -> old.tables.equals(TableSet.ALL) ? keepAllTables(change) : change);
      }
    }
  }

  private static Change keepAllTables(Change change) {
    return new Change(TableSet.ALL, change.timestamp, change.nanos);
  }

  /** A renamed shard key keeps its position. */
  private static boolean hasOtherBuckets(Table old, Table next) {
    return old.kind() != next.kind()
        || !Objects.equals(old.shardKey(), next.shardKey())
            && (old.columns().indexOf(old.getShardKeyColumn())
                    != next.columns().indexOf(next.getShardKeyColumn())
                || !old.getShardKeyColumn().typeName().equals(next.getShardKeyColumn().typeName()));
  }

  /**
   * Tests whether a snapshot can be older than the placement of one of {@code tables}.
   *
   * @param startNanos a time before the snapshot was taken
   * @param maxTimestamp the snapshot hides the commits above it
   */
  boolean hasChangeAfter(TableSet tables, long startNanos, long maxTimestamp) {
    for (Change change : changesByTable.values()) {
      if ((change.nanos - startNanos > 0 || change.timestamp > maxTimestamp)
          && change.tables.intersects(tables)) {
        return true;
      }
    }
    return false;
  }
}
