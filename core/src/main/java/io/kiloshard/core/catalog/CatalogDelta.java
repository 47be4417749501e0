package io.kiloshard.core.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kiloshard.core.json.Json;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A catalog without the tables that are unchanged since an earlier version. See
 * journal/large-catalogs.md.
 *
 * @param changes the catalog with only the new and changed tables
 * @param base null if {@code changes} has all tables
 */
public record CatalogDelta(Catalog changes, @Nullable Base base) {
  /** A smaller catalog is read and stored as a whole. */
  public static final int MIN_TABLE_COUNT = 64;

  private static final Comparator<Table> TABLE_ORDER =
      Comparator.comparing((Table table) -> table.name().schema())
          .thenComparing(table -> table.name().name());

  /** The version to which a delta applies, and the tables that have been dropped since. */
  public record Base(long version, List<TableName> removedTables) {}

  private record Document(@Nullable Base base) {}

  public static CatalogDelta ofWhole(Catalog catalog) {
    return new CatalogDelta(catalog, null);
  }

  /** {@code changedNames} must include every table that has changed since {@code baseVersion}. */
  public static CatalogDelta create(
      Catalog catalog, long baseVersion, Collection<TableName> changedNames) {
    return new CatalogDelta(
        catalog.withTables(
            changedNames.stream().flatMap(name -> catalog.findTable(name).stream()).toList()),
        new Base(
            baseVersion,
            changedNames.stream().filter(name -> catalog.findTable(name).isEmpty()).toList()));
  }

  /** Returns the names of the new, changed and dropped tables. */
  public static Set<TableName> findChangedNames(Catalog previous, Catalog next) {
    var names = new HashSet<TableName>();
    for (Table table : next.tables()) {
      if (!previous.findTable(table.name()).equals(Optional.of(table))) {
        names.add(table.name());
      }
    }
    for (Table table : previous.tables()) {
      if (next.findTable(table.name()).isEmpty()) {
        names.add(table.name());
      }
    }
    return names;
  }

  /**
   * Returns {@code tables} without {@code removedNames} and with {@code changedTables}, sorted by
   * name.
   */
  public static List<Table> mergeTables(
      List<Table> tables, Collection<TableName> removedNames, List<Table> changedTables) {
    var replacedNames = new HashSet<>(removedNames);
    changedTables.forEach(table -> replacedNames.add(table.name()));
    var merged = new ArrayList<>(tables);
    merged.removeIf(table -> replacedNames.contains(table.name()));
    merged.addAll(changedTables);
    merged.sort(TABLE_ORDER);
    return merged;
  }

  /** Decodes the form in {@code kiloshard.catalog}, which is also that of a whole catalog. */
  public static CatalogDelta decodeDocument(byte[] json) {
    return new CatalogDelta(
        Json.decode(json, Catalog.class), Json.decode(json, Document.class).base());
  }

  /** The shards recognize a delta by its first key. */
  public byte[] encodeDocument() {
    if (base == null) {
      return Json.encode(changes);
    }
    ObjectNode document = Json.MAPPER.valueToTree(new Document(base));
    ObjectNode fields = Json.MAPPER.valueToTree(changes);
    return Json.encode(document.setAll(fields));
  }

  public boolean appliesTo(Catalog known) {
    return base == null || base.version() == known.version();
  }

  /** Returns the whole catalog, which shares its unchanged tables with {@code known}. */
  public Catalog applyTo(Catalog known) {
    if (!appliesTo(known)) {
      throw new IllegalArgumentException(
          "the delta of catalog version %d does not apply to version %d"
              .formatted(changes.version(), known.version()));
    }
    if (base == null) {
      return changes;
    }
    return changes.withTables(
        changes.tables().isEmpty() && base.removedTables().isEmpty()
            ? known.tables()
            : mergeTables(known.tables(), base.removedTables(), changes.tables()));
  }
}
