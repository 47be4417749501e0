package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.MaterializedViews;
import io.kiloshard.core.catalog.SqlText;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.sql.ddl.ChangeKind;
import io.kiloshard.sql.ddl.DdlStatement.SchemaChange;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the table of each materialized view and the view with its query together, when a statement
 * renames or drops one of them.
 *
 * @param catalog that before the statement
 * @param mayChange see {@code QueryContext.mayChangeMaterializedViews}
 */
record MaterializedViewRules(
    Catalog catalog, ShardSchema before, ShardSchema after, ChangeKind kind, boolean mayChange) {

  /** Returns the changes that must follow the statement, or throws if that is not allowed. */
  List<SchemaChange> listFollowingChanges() {
    var changes = new ArrayList<SchemaChange>();
    // A dump has statements for both parts.
    if (!catalog.views().isEmpty() && !after.isRestoringDump()) {
      for (Relation old : before.relations()) {
        MaterializedViews.findQuery(catalog, old.name())
            .ifPresent(query -> changes.addAll(followRelation(old, query)));
      }
    }
    return changes;
  }

  private List<SchemaChange> followRelation(Relation old, TableName query) {
    Relation current = after.findRelation(old.oid()).orElse(null);
    if (current == null) {
      if (!hasView(query)) {
        return List.of();
      }
      requirePermission(old);
      return List.of(
          new SchemaChange("DROP VIEW IF EXISTS " + query.toSql(), ChangeKind.ALTER_OBJECT));
    }
    TableName name = current.name();
    if (!hasView(query) && !hasView(name, true) && !hasView(name, false)) {
      return List.of(
          new SchemaChange(
              "DROP TABLE IF EXISTS " + name.toSql() + " CASCADE", ChangeKind.DROP_TABLE_CASCADE));
    }
    if (!listColumnTypes(old).equals(listColumnTypes(current))) {
      throw MaterializedViews.createChangeError(old.name());
    }
    if (old.fileNode() != current.fileNode()
        && (kind == ChangeKind.TRUNCATE || kind == ChangeKind.TRUNCATE_CASCADE)) {
      requirePermission(old);
    }
    if (name.equals(old.name()) || !hasView(query)) {
      return List.of();
    }
    String action =
        name.schema().equals(query.schema())
            ? "RENAME TO "
                + SqlText.quoteIdentifier(
                    MaterializedViews.formatQueryName(
                        name.name(), MaterializedViews.isPopulated(query)))
            : "SET SCHEMA " + SqlText.quoteIdentifier(name.schema());
    return List.of(
        new SchemaChange("ALTER VIEW " + query.toSql() + ' ' + action, ChangeKind.ALTER_OBJECT));
  }

  private void requirePermission(Relation relation) {
    if (!mayChange) {
      throw MaterializedViews.createChangeError(relation.name());
    }
  }

  private static List<Integer> listColumnTypes(Relation relation) {
    return relation.attributes().stream().map(attribute -> attribute.column().typeOid()).toList();
  }

  private boolean hasView(TableName table, boolean isPopulated) {
    return hasView(
        new TableName(
            table.schema(), MaterializedViews.formatQueryName(table.name(), isPopulated)));
  }

  private boolean hasView(TableName name) {
    return after.views().stream().anyMatch(view -> view.name().equals(name));
  }
}
