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
  private List<Table> tablesWithWritingTriggers = List.of();

  public TableSet find(Catalog catalog) {
    adoptCatalog(catalog);
    return tables;
  }

  /**
   * Returns each deferrable trigger on {@code written} that writes, as {@code schema.name} without
   * quotes. After SET CONSTRAINTS ALL IMMEDIATE, the checks of their writes would run earlier than
   * in a COMMIT.
   */
  public List<String> listWritingTriggers(Catalog catalog, TableSet written) {
    adoptCatalog(catalog);
    return tablesWithWritingTriggers.stream()
        .filter(table -> written.intersects(TableSet.of(List.of(table.name()))))
        .flatMap(
            table ->
                listTriggerNames(table).stream().map(name -> table.name().schema() + '.' + name))
        .toList();
  }

  @SuppressWarnings("ReferenceEquality") // Staged catalogs can share a version.
  private void adoptCatalog(Catalog catalog) {
    if (catalog != cachedCatalog) {
      cachedCatalog = catalog;
      List<Table> deferrable =
          catalog.tables().stream().filter(Table::hasDeferrableConstraints).toList();
      tables = TableSet.of(deferrable.stream().map(Table::name).toList());
      tablesWithWritingTriggers =
          deferrable.stream().filter(table -> !listTriggerNames(table).isEmpty()).toList();
    }
  }

  private static List<String> listTriggerNames(Table table) {
    WriteRules rules = table.writeRules();
    return rules == null
        ? List.of()
        : rules.triggers().stream()
            .filter(
                trigger -> trigger.deferrableName() != null && !trigger.access().writes().isEmpty())
            .map(WriteRules.Trigger::deferrableName)
            .toList();
  }
}
