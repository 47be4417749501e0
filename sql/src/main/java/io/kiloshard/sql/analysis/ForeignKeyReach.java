package io.kiloshard.sql.analysis;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Column;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Modification;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the tables that a statement's writes reach through foreign key checks and actions. */
public final class ForeignKeyReach {
  final Set<TableName> checkedTables = new LinkedHashSet<>();
  final Set<TableName> changedTables = new LinkedHashSet<>();

  /** Whether the sets are incomplete, as with a trigger. */
  boolean hasUnknownChecks;

  boolean hasUnknownChanges;

  /** Whether a reached row can have another shard key than the written row. */
  boolean crossesShardKeys;

  /**
   * Whether a trigger or a deferrable constraint can run that does not belong to a table that the
   * statement names.
   */
  boolean mayFireOtherTriggers;

  private final Catalog catalog;

  ForeignKeyReach(Analysis analysis) {
    catalog = analysis.catalog();
    for (Block write : analysis.writes()) {
      Table table = write.findWrittenTable();
      if (table == null) {
        hasUnknownChecks = true;
        hasUnknownChanges = true;
        continue;
      }
      var assigned = new HashSet<String>();
      write.statement.getAssignments().forEach(assignment -> assigned.addAll(assignment.columns()));
      if (!assigned.isEmpty()) {
        table.columns().stream()
            .filter(column -> column.generation() == Column.Generation.COMPUTED)
            .forEach(column -> assigned.add(column.name()));
      }
      Predicate<List<String>> isAssigned = columns -> !Collections.disjoint(assigned, columns);
      boolean deletes =
          write.statement instanceof Modification modification && modification.mayDelete();
      addWrite(
          table,
          write.statement instanceof Insert ? _ -> true : isAssigned,
          deletes ? _ -> true : isAssigned);
    }
    crossesShardKeys |= hasUnknownChecks;
  }

  /**
   * Tests whether a foreign key action or a trigger may change a row that the statement does not
   * write itself.
   */
  public static boolean mayChangeOtherRows(Analysis analysis) {
    var reach = new ForeignKeyReach(analysis);
    return reach.hasUnknownChanges || !reach.changedTables.isEmpty();
  }

  /** The predicates tell whether the write can store, or remove, a value of the given columns. */
  private void addWrite(
      Table table, Predicate<List<String>> storesKey, Predicate<List<String>> removesKey) {
    if (table.hasTrait(Table.Trait.TRIGGERS) || table.hasUnknownPartitionEffects()) {
      hasUnknownChecks = true;
      hasUnknownChanges |= table.hasIndirectWrites();
      mayFireOtherTriggers |= table.canShareCommit() && mayReachTrigger(table, removesKey);
      return;
    }
    for (ForeignKey key : table.foreignKeys()) {
      if (storesKey.test(key.columns())) {
        catalog.findTable(key.target()).ifPresent(target -> addCheck(target, table, key, target));
      }
    }
    for (Table other : catalog.tables()) {
      for (ForeignKey key : other.foreignKeys()) {
        if (key.target().equals(table.name()) && removesKey.test(key.targetColumns())) {
          addCheck(other, other, key, table);
          if (key.hasAction() && changedTables.add(other.name())) {
            mayFireOtherTriggers |= !other.canShareCommit();
            addWrite(other, _ -> true, _ -> true);
          }
        }
      }
    }
  }

  /** The catalog does not tell which partitions belong to {@code table}, so all of them count. */
  private boolean mayReachTrigger(Table table, Predicate<List<String>> removesKey) {
    Predicate<Table> mayCascade =
        written ->
            written.hasCascades()
                && written.indexes().stream()
                    .anyMatch(index -> index.unique() && removesKey.test(index.getColumnNames()));
    return mayCascade.test(table)
        || table.hasTrait(Table.Trait.PARTITIONED)
            && table.hasUnknownPartitionEffects()
            && catalog.tables().stream()
                .filter(other -> other.hasTrait(Table.Trait.PARTITION))
                .anyMatch(
                    other ->
                        other.hasDeferrableConstraints()
                            || mayCascade.test(other)
                            // The root has the trait of its partitions' triggers.
                            || table.hasTrait(Table.Trait.PARTITION) && !other.canShareCommit());
  }

  private void addCheck(Table checked, Table referencing, ForeignKey key, Table target) {
    checkedTables.addAll(checked.listDeclaredNames());
    int keyIndex = referencing.isDistributed() ? key.columns().indexOf(referencing.shardKey()) : -1;
    boolean sharesKey =
        keyIndex >= 0 && key.targetColumns().get(keyIndex).equals(target.shardKey());
    crossesShardKeys |= !sharesKey && checked.kind() != Table.Kind.REFERENCE;
  }
}
