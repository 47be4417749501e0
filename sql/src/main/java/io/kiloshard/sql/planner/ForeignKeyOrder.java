package io.kiloshard.sql.planner;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.plan.PlanNode;
import io.kiloshard.sql.plan.TranslateErrorNode;
import io.kiloshard.sql.syntax.Insert;
import io.kiloshard.sql.syntax.Modification;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * PostgreSQL checks foreign keys after all writes of a statement, whereas a shard checks them after
 * each stage. This finds the writes whose checks depend on another write.
 */
final class ForeignKeyOrder {
  private ForeignKeyOrder() {}

  /**
   * Returns the foreign keys that {@code write} can violate until one of {@code otherWrites} has
   * run.
   */
  static Set<String> findDependentKeys(Catalog catalog, Block write, List<Block> otherWrites) {
    var names = new HashSet<String>();
    for (Block other : otherWrites) {
      for (ForeignKey key : listKeys(catalog, other, write)) {
        if (removesValues(write, key.targetColumns()) && removesValues(other, key.columns())) {
          names.add(key.name());
        }
      }
      for (ForeignKey key : listKeys(catalog, write, other)) {
        if (addsValues(write, key.columns()) && addsValues(other, key.targetColumns())) {
          names.add(key.name());
        }
      }
    }
    return names;
  }

  /**
   * Returns the DELETE statements inside WITH that must wait for the writes to their child tables.
   * Their stage only locks and reads the rows.
   */
  static List<Block> findDeferredDeletes(Analysis analysis) {
    var deferred = new ArrayList<Block>();
    for (Block write : analysis.writes()) {
      Table table = write.findWrittenTable();
      List<Block> laterWrites = listLaterWrites(analysis, write);
      if (write != analysis.root()
          && table != null
          && isDelete(write)
          && canDefer(analysis.catalog(), table, laterWrites)
          && !findDependentKeys(
                  analysis.catalog(),
                  write,
                  Stream.concat(laterWrites.stream(), deferred.stream()).toList())
              .isEmpty()) {
        deferred.add(write);
      }
    }
    return deferred;
  }

  /**
   * Tests whether a query can tell which rows will be deleted from {@code table}, and no trigger or
   * foreign key action of {@code laterWrites} can notice that they still exist.
   */
  private static boolean canDefer(Catalog catalog, Table table, List<Block> laterWrites) {
    RowIdentity identity = RowIdentity.findIdentity(table);
    return identity != null
        && !identity.isDeferrable()
        && !WriteReach.hasBeforeDeleteTrigger(catalog, table)
        && laterWrites.stream()
            .flatMap(
                later ->
                    Stream.of(
                        WriteReach.findRowPhase(catalog, later),
                        WriteReach.findEndPhase(catalog, later)))
            .noneMatch(reach -> reach.mayRead(table) || reach.mayChange(table));
  }

  /** Tests whether a stage could violate a foreign key that a later stage would satisfy. */
  static boolean hasEarlyCheck(Analysis analysis) {
    List<Block> deferred = findDeferredDeletes(analysis);
    return analysis.writes().stream()
        .anyMatch(
            write ->
                !deferred.contains(write)
                    && !findDependentKeys(
                            analysis.catalog(), write, listLaterWrites(analysis, write))
                        .isEmpty());
  }

  /**
   * Returns the earliest offset in the text at which the deferred DELETE {@code write} can have
   * run.
   */
  static int findDeleteOffset(Analysis analysis, Block write) {
    return listLaterWrites(analysis, write).stream()
        .filter(later -> !findDependentKeys(analysis.catalog(), write, List.of(later)).isEmpty())
        .mapToInt(later -> later.getStatement().span().end())
        .max()
        .orElse(write.getStatement().span().end());
  }

  /** Returns the writes after the WITH entry {@code write}, the outermost statement included. */
  static List<Block> listLaterWrites(Analysis analysis, Block write) {
    return analysis.writes().stream()
        .filter(other -> other.getStatement().span().end() > write.getStatement().span().end())
        .toList();
  }

  /**
   * Returns {@code input} with 0A000 for a violation of {@code keyNames}, which PostgreSQL might
   * not report.
   */
  static PlanNode refuseViolations(PlanNode input, Set<String> keyNames) {
    return refuseViolations(
        input,
        keyNames,
        name ->
            SqlException.unsupported(
                "a write inside WITH that violates foreign key \"%s\" until a later write is not supported across shards"
                    .formatted(name),
                "Insert the referenced rows in an earlier WITH entry, or make the constraint DEFERRABLE INITIALLY DEFERRED."));
  }

  /**
   * The same with the error that {@code refusalFactory} creates for the name of the violated key.
   */
  static PlanNode refuseViolations(
      PlanNode input, Set<String> keyNames, Function<String, SqlException> refusalFactory) {
    return keyNames.isEmpty()
        ? input
        : new TranslateErrorNode(
            error -> {
              String name = error.getFields().getOrDefault('n', "");
              return error.hasSqlState(SqlState.FOREIGN_KEY_VIOLATION) && keyNames.contains(name)
                  ? refusalFactory.apply(name)
                  : error;
            },
            input);
  }

  static List<ForeignKey> listKeys(Catalog catalog, Block childWrite, Block parentWrite) {
    Table child = childWrite.findWrittenTable();
    Table parent = parentWrite.findWrittenTable();
    return child == null || parent == null
        ? List.of()
        : child.foreignKeys().stream()
            .filter(key -> catalog.findTable(key.target()).filter(parent::mayShareRows).isPresent())
            .toList();
  }

  static boolean removesValues(Block write, List<String> columnNames) {
    return isDelete(write) || write.getStatement().assignsAny(columnNames);
  }

  static boolean addsValues(Block write, List<String> columnNames) {
    return write.getStatement() instanceof Insert || write.getStatement().assignsAny(columnNames);
  }

  private static boolean isDelete(Block write) {
    return write.getStatement() instanceof Modification modification && modification.mayDelete();
  }
}
