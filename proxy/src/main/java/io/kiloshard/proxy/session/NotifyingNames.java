package io.kiloshard.proxy.session;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.Routine;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.View;
import io.kiloshard.sql.syntax.Lexer;
import io.kiloshard.sql.syntax.Token;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a statement's names whether it can fire a trigger that notifies. It errs on the side
 * of yes. Confined to one event loop.
 */
final class NotifyingNames {
  private static final Set<String> WRITE_WORDS =
      Set.of("insert", "update", "delete", "merge", "copy");

  private @Nullable Catalog cachedCatalog;
  private final Set<String> relationNames = new HashSet<>();
  private final Set<String> routineNames = new HashSet<>();

  boolean mayNotify(Catalog catalog, String sql) {
    adoptCatalog(catalog);
    if (relationNames.isEmpty()) {
      return false;
    }
    List<String> names = listIdentifiers(sql);
    return names.stream().anyMatch(routineNames::contains)
        || (names.stream().anyMatch(WRITE_WORDS::contains)
            && names.stream().anyMatch(relationNames::contains));
  }

  @SuppressWarnings("ReferenceEquality") // Staged catalogs can share a version.
  private void adoptCatalog(Catalog catalog) {
    if (catalog == cachedCatalog) {
      return;
    }
    cachedCatalog = catalog;
    relationNames.clear();
    routineNames.clear();
    if (catalog.tables().stream().noneMatch(table -> table.hasTrait(Table.Trait.NOTIFIES))) {
      return;
    }
    var visited = new HashSet<TableName>();
    catalog.tables().stream()
        .filter(table -> table.hasTrait(Table.Trait.NOTIFIES) || hasWritingTrigger(table))
        .forEach(table -> addTable(catalog, table, visited));
    // The catalog does not tell which partitions belong together, so all of them count.
    List<Table> partitions =
        catalog.tables().stream().filter(NotifyingNames::isInPartitionTree).toList();
    if (partitions.stream().map(Table::name).anyMatch(visited::contains)) {
      partitions.forEach(table -> addTable(catalog, table, visited));
    }
    catalog.views().forEach(view -> relationNames.add(view.name().name()));
    catalog.routines().stream()
        .filter(routine -> routine.writesTables() && routine.scope() != Routine.Scope.REFUSED)
        .forEach(routine -> routineNames.add(routine.name()));
    addCallingViews(catalog);
  }

  /** A read of a view that calls a writing routine, also through other views, is such a call. */
  private void addCallingViews(Catalog catalog) {
    if (routineNames.isEmpty()) {
      return;
    }
    var viewNamesByIdentifier = new HashMap<String, Set<String>>();
    for (View view : catalog.views()) {
      for (String identifier : listIdentifiers(view.query())) {
        viewNamesByIdentifier
            .computeIfAbsent(identifier, _ -> new HashSet<>())
            .add(view.name().name());
      }
    }
    var pendingNames = new ArrayDeque<>(routineNames);
    while (!pendingNames.isEmpty()) {
      for (String name : viewNamesByIdentifier.getOrDefault(pendingNames.remove(), Set.of())) {
        if (routineNames.add(name)) {
          pendingNames.add(name);
        }
      }
    }
  }

  private static List<String> listIdentifiers(String sql) {
    return Lexer.tokenize(sql).stream().filter(Token::isIdentifier).map(Token::value).toList();
  }

  /** Adds {@code table} and the tables whose writes can change its rows. */
  private void addTable(Catalog catalog, Table table, Set<TableName> visited) {
    if (!visited.add(table.name())) {
      return;
    }
    relationNames.add(table.name().name());
    table.foreignKeys().stream()
        .filter(ForeignKey::hasAction)
        .flatMap(key -> catalog.findTable(key.target()).stream())
        .forEach(other -> addTable(catalog, other, visited));
  }

  private static boolean hasWritingTrigger(Table table) {
    return table.hasTrait(Table.Trait.TRIGGERS) && !table.hasTrait(Table.Trait.ROW_LOCAL_TRIGGERS);
  }

  private static boolean isInPartitionTree(Table table) {
    return table.hasTrait(Table.Trait.PARTITION) || table.hasTrait(Table.Trait.PARTITIONED);
  }
}
