package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.catalog.TemporarySchemaNames;
import io.kiloshard.core.catalog.View;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.sql.syntax.Lexer;

/**
 * Refuses dependencies between permanent and temporary relations. The shards accept them, because
 * both kinds are ordinary relations there, and the session's end would drop the permanent object.
 */
final class TemporaryRules {
  private TemporaryRules() {}

  static void checkDependencies(ShardSchema schema) {
    for (Relation relation : schema.relations()) {
      if (relation.rootOid() != 0) {
        schema
            .findRelation(relation.rootOid())
            .ifPresent(root -> checkPartition(relation.name(), root.name()));
      }
      relation.foreignKeys().forEach(key -> checkForeignKey(relation.name(), key));
    }
    schema.views().forEach(TemporaryRules::checkView);
  }

  private static void checkPartition(TableName partition, TableName root) {
    if (isTemporary(partition) != isTemporary(root)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot attach a %s relation as partition of %s relation \"%s\""
              .formatted(formatPersistence(partition), formatPersistence(root), root.name()));
    }
  }

  private static void checkForeignKey(TableName table, ForeignKey key) {
    if (isTemporary(table) != isTemporary(key.target())) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "constraints on %1$s tables may reference only %1$s tables"
              .formatted(formatPersistence(table)));
    }
  }

  /** The query qualifies each relation. A materialized view has such a view too. */
  private static void checkView(View view) {
    if (!isTemporary(view.name())
        && view.query().contains(TemporarySchemaNames.PREFIX)
        && Lexer.tokenize(view.query()).stream()
            .anyMatch(
                token -> token.isIdentifier() && TemporarySchemaNames.isTemporary(token.value()))) {
      throw SqlException.unsupported(
          "a permanent view or materialized view cannot use a temporary relation",
          "Use CREATE TEMPORARY VIEW.");
    }
  }

  private static boolean isTemporary(TableName name) {
    return TemporarySchemaNames.isTemporary(name.schema());
  }

  private static String formatPersistence(TableName name) {
    return isTemporary(name) ? "temporary" : "permanent";
  }
}
