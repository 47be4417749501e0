package io.kiloshard.agent.admission;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.CatalogDelta;
import io.kiloshard.core.catalog.TableName;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/** The tables that a shard's recent catalogs have changed. Confined to the event loop. */
final class CatalogHistory {
  /** A proxy that has missed more changes gets the whole catalog. */
  private static final int MAX_CHANGE_COUNT = 1000;

  private record Change(long previousVersion, long version, Set<TableName> names) {}

  private final Deque<Change> changes = new ArrayDeque<>();

  void recordChange(Catalog previous, Catalog next) {
    if (changes.size() == MAX_CHANGE_COUNT) {
      changes.removeFirst();
    }
    changes.add(
        new Change(
            previous.version(), next.version(), CatalogDelta.findChangedNames(previous, next)));
  }

  /** Returns what a proxy with {@code knownVersion} lacks of {@code current}. */
  CatalogDelta createDelta(Catalog current, long knownVersion) {
    var names = new HashSet<TableName>();
    long baseVersion = current.version();
    for (Change change : changes.reversed()) {
      if (baseVersion <= knownVersion || change.version() != baseVersion) {
        break;
      }
      names.addAll(change.names());
      baseVersion = change.previousVersion();
    }
    return knownVersion > 0 && (baseVersion == knownVersion || knownVersion > current.version())
        ? CatalogDelta.create(current, baseVersion, names)
        : CatalogDelta.ofWhole(current);
  }
}
