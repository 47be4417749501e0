package io.kiloshard.core.shard;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.WriteRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Caches the tables whose writes can run checks at COMMIT. Confined to one event loop. */
public final class DeferrableTables {
  private @Nullable Catalog cachedCatalog;
  private TableSet tables = TableSet.EMPTY;
  private TableSet tablesWithWritingTrigger = TableSet.EMPTY;

  public TableSet find(Catalog catalog) {
    adoptCatalog(catalog);
    return tables;
  }

  /** Returns the tables with a deferrable trigger that can write, and so queue further events. */
  public TableSet findWithWritingTrigger(Catalog catalog) {
    adoptCatalog(catalog);
    return tablesWithWritingTrigger;
  }

  @SuppressWarnings("ReferenceEquality") // Staged catalogs can share a version.
  private void adoptCatalog(Catalog catalog) {
    if (catalog != cachedCatalog) {
      cachedCatalog = catalog;
      List<Table> deferrable =
          catalog.tables().stream().filter(Table::hasDeferrableConstraints).toList();
      tables = TableSet.of(deferrable.stream().map(Table::name).toList());
      tablesWithWritingTrigger =
          TableSet.of(
              deferrable.stream()
                  .filter(DeferrableTables::mayHaveWritingTrigger)
                  .map(Table::name)
                  .toList());
    }
  }

  /** The catalogs of earlier releases have no rules. */
  private static boolean mayHaveWritingTrigger(Table table) {
    WriteRules rules = table.writeRules();
    return rules == null
        ? table.hasTrait(Table.Trait.TRIGGERS)
        : rules.triggers().stream()
            .anyMatch(
                trigger ->
                    trigger.deferrableName() != null && !trigger.access().writes().isEmpty());
  }
}
