package io.kiloshard.core.shard;

import static java.util.Objects.requireNonNull;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableAccess;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.WriteRules;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Caches the tables whose writes can run checks at COMMIT. Confined to one event loop. */
public final class DeferrableTables {
  private record WritingTrigger(TableName table, String name, boolean mayQueueChecks) {}

  private @Nullable Catalog cachedCatalog;
  private TableSet tables = TableSet.EMPTY;
  private List<WritingTrigger> writingTriggers = List.of();

  public TableSet find(Catalog catalog) {
    adoptCatalog(catalog);
    return tables;
  }

  /**
   * Returns each deferrable trigger on {@code written} that writes, as {@code schema.name} without
   * quotes, or none if their writes queue no deferred check. After SET CONSTRAINTS ALL IMMEDIATE,
   * such a check would run earlier than in a COMMIT. The triggers keep their order only if they run
   * together.
   */
  public List<String> listWritingTriggers(Catalog catalog, TableSet written) {
    adoptCatalog(catalog);
    List<WritingTrigger> fired =
        writingTriggers.stream()
            .filter(trigger -> written.intersects(TableSet.of(List.of(trigger.table()))))
            .toList();
    return fired.stream().noneMatch(WritingTrigger::mayQueueChecks)
        ? List.of()
        : fired.stream().map(trigger -> trigger.table().schema() + '.' + trigger.name()).toList();
  }

  @SuppressWarnings("ReferenceEquality") // Staged catalogs can share a version.
  private void adoptCatalog(Catalog catalog) {
    if (catalog != cachedCatalog) {
      cachedCatalog = catalog;
      List<Table> deferrable =
          catalog.tables().stream().filter(Table::hasDeferrableConstraints).toList();
      tables = TableSet.of(deferrable.stream().map(Table::name).toList());
      writingTriggers =
          deferrable.stream().flatMap(table -> findWritingTriggers(catalog, table)).toList();
    }
  }

  private static Stream<WritingTrigger> findWritingTriggers(Catalog catalog, Table table) {
    WriteRules rules = table.writeRules();
    return rules == null
        ? Stream.empty()
        : rules.triggers().stream()
            .filter(
                trigger -> trigger.deferrableName() != null && !trigger.access().writes().isEmpty())
            .map(
                trigger ->
                    new WritingTrigger(
                        table.name(),
                        requireNonNull(trigger.deferrableName()),
                        mayQueueChecks(catalog, trigger.access())));
  }

  private static boolean mayQueueChecks(Catalog catalog, TableAccess access) {
    for (TableName name : access.writes()) {
      Table target = catalog.findTable(name).orElse(null);
      boolean onlyInserts = !access.reads().contains(name);
      if (target == null
          || target.hasTrait(Table.Trait.TRIGGERS)
          || target.hasTrait(Table.Trait.PARTITIONED)
          || (onlyInserts
              ? target.hasDeferrableConstraints() && !isOnlyReferenced(catalog, target)
              : target.hasDeferrableConstraints() || target.hasCascades())) {
        return true;
      }
    }
    return false;
  }

  /** Tests for the target of a foreign key that has no foreign key or deferrable key itself. */
  private static boolean isOnlyReferenced(Catalog catalog, Table table) {
    return List.of().equals(table.foreignKeys())
        && table.writeRules() != null
        && table.writeRules().deferrableKeys().isEmpty()
        && catalog.tables().stream()
            .map(Table::foreignKeys)
            .filter(Objects::nonNull)
            .flatMap(List::stream)
            .anyMatch(key -> key.target().equals(table.name()));
  }
}
