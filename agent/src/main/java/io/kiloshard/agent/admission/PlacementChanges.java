package io.kiloshard.agent.admission;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.TableSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The tables whose placement has changed during this epoch. An older snapshot would read their new
 * files as an unfinished copy. Confined to the event loop.
 */
final class PlacementChanges {
  /**
   * One change.
   *
   * @param tables the table {@code name} and its claim tables, or all tables
   * @param nanos a time after the commit at {@code timestamp}
   */
  private record Change(TableName name, TableSet tables, long timestamp, long nanos) {}

  /** In commit order. */
  private final List<Change> changes = new ArrayList<>();

  void recordCatalog(Catalog previous, Catalog next, long timestamp) {
    // After a further change of the table, its rows or claims may have another name.
    changes.replaceAll(
        change ->
            previous.findTable(change.name).equals(next.findTable(change.name))
                ? change
                : new Change(change.name, TableSet.ALL, change.timestamp, change.nanos));
    // A change of all tables refuses every snapshot that an earlier change does.
    for (int index = changes.size() - 1; index > 0; index--) {
      if (changes.get(index).tables.equals(TableSet.ALL)) {
        changes.subList(0, index).clear();
        break;
      }
    }
    for (Table table : next.tables()) {
      if (previous.findTable(table.name()).filter(old -> hasOtherBuckets(old, table)).isPresent()) {
        var names = new ArrayList<>(List.of(table.name()));
        table.globalUniqueKeys().forEach(key -> names.add(key.claims()));
        changes.add(
            new Change(table.name(), TableSet.of(names), timestamp, Environment.getNanos()));
      }
    }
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
    for (Change change : changes) {
      if ((change.nanos - startNanos > 0 || change.timestamp > maxTimestamp)
          && change.tables.intersects(tables)) {
        return true;
      }
    }
    return false;
  }
}
