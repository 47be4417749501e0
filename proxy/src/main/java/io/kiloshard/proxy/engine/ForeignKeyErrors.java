package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.catalog.WriteRules;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;

/** Translates the errors of a statement whose rows are stored in several parts. */
public final class ForeignKeyErrors {
  private ForeignKeyErrors() {}

  /** Foreign keys are checked after each part, so a later part may have the referenced row. */
  public static SqlException translateSelfReference(SqlException error, Table table) {
    if (mayHaveCheckedPartialTotal(error, table)) {
      return SqlException.unsupported(
          "an INSERT or COPY of this size is not supported, because its trigger would store a partial total: "
              + error.getMessage(),
          "Insert fewer rows in each statement, or list them in VALUES.");
    }
    return error.hasSqlState(SqlState.FOREIGN_KEY_VIOLATION)
            && table.foreignKeys().stream()
                .anyMatch(
                    key ->
                        key.target().equals(table.name())
                            && key.name().equals(error.getFields().get('n')))
        ? SqlException.unsupported(
            "an INSERT or COPY of this size cannot refer to a later row, or to a missing one: "
                + error.getFields().get('D'),
            "Put each referenced row first, or defer constraint \""
                + error.getFields().get('n')
                + "\".")
        : error;
  }

  /** Tests for a CHECK of another table that has failed in a trigger which recomputes a value. */
  private static boolean mayHaveCheckedPartialTotal(SqlException error, Table table) {
    WriteRules rules = table.writeRules();
    return error.hasSqlState(SqlState.CHECK_VIOLATION)
        && error.getFields().getOrDefault('W', "").contains("PL/pgSQL")
        && rules != null
        && rules.triggers().stream().anyMatch(WriteRules.Trigger::isRecomputation);
  }
}
