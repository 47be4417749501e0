package io.kiloshard.proxy.ddl;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Classifies the errors of a schema change that {@link ForeignRows} can cause. */
final class RowErrors {
  private static final String DATA_EXCEPTION_CLASS = "22";
  private static final String CONSTRAINT_VIOLATION_CLASS = "23";

  private RowErrors() {}

  /** An error with a position, or about an option's value, comes from the statement's text. */
  static boolean mayComeFromRow(SqlException error) {
    return !error.getFields().containsKey('P')
        && !error.hasSqlState(SqlState.INVALID_PARAMETER_VALUE)
        && (error.getSqlState().startsWith(DATA_EXCEPTION_CLASS)
            || error.getSqlState().startsWith(CONSTRAINT_VIOLATION_CLASS)
            || error.hasSqlState(SqlState.PROGRAM_LIMIT_EXCEEDED));
  }

  /**
   * Returns the table that {@code error} names, or else {@code target}, if deleting rows can help.
   */
  static Optional<TableName> findTableToClean(SqlException error, @Nullable TableName target) {
    if (error.hasSqlState(SqlState.PROGRAM_LIMIT_EXCEEDED)) {
      // A new index also stores the rows that its transaction has deleted, oversized ones included.
      return Optional.empty();
    }
    String schema = error.getFields().get('s');
    String table = error.getFields().get('t');
    return Optional.ofNullable(
        schema == null || table == null ? target : new TableName(schema, table));
  }

  static SqlException createRetryableError(SqlException error) {
    return error
        .withField('C', SqlState.SERIALIZATION_FAILURE)
        .withHint("The row may be an outdated copy of a moving bucket. Retry after the move.");
  }
}
