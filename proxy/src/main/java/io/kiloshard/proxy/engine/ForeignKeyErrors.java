package io.kiloshard.proxy.engine;

import io.kiloshard.core.catalog.ForeignKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.List;
import java.util.Objects;

/** Translates the errors of a statement whose rows are stored in several parts. */
public final class ForeignKeyErrors {
  private ForeignKeyErrors() {}

  /** Foreign keys are checked after each part, so a later part may have the referenced row. */
  public static SqlException translateSelfReference(SqlException error, Table table) {
    List<ForeignKey> keys = Objects.requireNonNullElse(table.foreignKeys(), List.of());
    return error.hasSqlState(SqlState.FOREIGN_KEY_VIOLATION)
            && keys.stream()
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
}
