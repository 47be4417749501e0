package io.kiloshard.agent.admission;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.TableSet;

/** Caches the tables whose writes can run checks at COMMIT. Confined to the event loop. */
public final class DeferrableTables {
  private long catalogVersion = -1;
  private TableSet tables = TableSet.EMPTY;

  public TableSet find(Catalog catalog) {
    if (catalog.version() != catalogVersion) {
      catalogVersion = catalog.version();
      tables =
          TableSet.of(
              catalog.tables().stream()
                  .filter(table -> !table.canShareCommit())
                  .map(Table::name)
                  .toList());
    }
    return tables;
  }
}
