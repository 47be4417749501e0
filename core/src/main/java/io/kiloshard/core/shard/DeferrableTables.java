package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Caches the tables whose writes can run checks at COMMIT. Confined to one event loop. */
public final class DeferrableTables {
  private @Nullable Catalog cachedCatalog;
  private TableSet tables = TableSet.EMPTY;
  private TableSet tablesWithWritingTriggers = TableSet.EMPTY;

  public TableSet find(Catalog catalog) {
    adoptCatalog(catalog);
    return tables;
  }

  /**
   * Returns those whose deferred trigger may write. After SET CONSTRAINTS ALL IMMEDIATE, the checks
   * of its writes would run earlier than in a COMMIT.
   */
  public TableSet findWithWritingTriggers(Catalog catalog) {
    adoptCatalog(catalog);
    return tablesWithWritingTriggers;
  }

  @SuppressWarnings("ReferenceEquality") // Staged catalogs can share a version.
  private void adoptCatalog(Catalog catalog) {
    if (catalog != cachedCatalog) {
      cachedCatalog = catalog;
      tables = selectTables(catalog, _ -> true);
      tablesWithWritingTriggers =
          selectTables(
              catalog,
              table ->
                  table.hasTrait(Table.Trait.TRIGGERS)
                      && !table.hasTrait(Table.Trait.ROW_LOCAL_TRIGGERS));
    }
  }

  private static TableSet selectTables(Catalog catalog, Predicate<Table> filter) {
    return TableSet.of(
        catalog.tables().stream()
            .filter(Table::hasDeferrableConstraints)
            .filter(filter)
            .map(Table::name)
            .toList());
  }
}
