package io.kiloshard.sql.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.analysis.Analysis;
import io.kiloshard.sql.analysis.Block;
import io.kiloshard.sql.analysis.WriteReach;
import io.kiloshard.sql.plan.PlanNode;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Fails a statement that writes a child row and then removes its parent. PostgreSQL checks the
 * child's foreign key first, whereas in a later stage the key's action would delete or change the
 * child.
 */
final class RemovedParents {
  /** The foreign key {@code key} of a write inside WITH, whose table is {@code child}. */
  record Reference(Table child, ForeignKey key, Table parent, boolean isCertainViolation) {
    SqlException createError() {
      return isCertainViolation ? createViolation(child, key) : createRefusal(key);
    }
  }

  private RemovedParents() {}

  /**
   * Returns the references that {@code write} can add, and whose parents a later write can remove.
   */
  static List<Reference> listReferences(Analysis analysis, Block write, List<Block> laterWrites) {
    Catalog catalog = analysis.catalog();
    Table child = requireNonNull(write.findWrittenTable());
    var references = new LinkedHashSet<Reference>();
    for (Block later : laterWrites) {
      for (ForeignKey key : ForeignKeyOrder.listKeys(catalog, write, later)) {
        if (key.hasAction()
            && ForeignKeyOrder.addsValues(write, key.columns())
            && ForeignKeyOrder.removesValues(later, key.targetColumns())) {
          Table parent = catalog.findTable(key.target()).orElseThrow();
          // PostgreSQL does not check an unchanged key, and the check precedes all cascades.
          boolean isCertainViolation =
              write.getSources().getFirst().isPlainInsertTarget()
                  && !child.hasDeferrableConstraints()
                  && analysis.writes().stream()
                      .noneMatch(
                          other -> WriteReach.findEndPhase(catalog, other).mayChange(parent));
          references.add(new Reference(child, key, parent, isCertainViolation));
        }
      }
    }
    return List.copyOf(references);
  }

  /**
   * Adds a stage that reads the existing parents, and returns the check that they still exist.
   *
   * @param childKeys a parenthesized query for the written values of the foreign key
   */
  static PlanNode planCheck(StageBuilder stages, Reference reference, String childKeys) {
    String columns =
        reference.key.targetColumns().stream().map(SqlText::quoteIdentifier).collect(joining(", "));
    String lookup =
        "SELECT %1$s FROM %2$s WHERE (%1$s) IN "
            .formatted(columns, reference.parent.name().toSql());
    String parents = stages.addQuery(lookup + childKeys).formatQuery();
    return stages.planRowCheck(parents + " EXCEPT " + lookup + parents, reference::createError);
  }

  static SqlException createViolation(Table child, ForeignKey key) {
    return new SqlException(
            SqlState.FOREIGN_KEY_VIOLATION,
            "insert or update on table \"%s\" violates foreign key constraint \"%s\""
                .formatted(child.name().name(), key.name()))
        .withField('D', "Key is not present in table \"%s\".".formatted(key.target().name()))
        .withField('s', child.name().schema())
        .withField('t', child.name().name())
        .withField('n', key.name());
  }

  static SqlException createRefusal(ForeignKey key) {
    return SqlException.unsupported(
        "a statement that writes a row and removes its parent in foreign key \"%s\" is not supported across shards"
            .formatted(key.name()),
        "Use separate statements in one transaction.");
  }
}
