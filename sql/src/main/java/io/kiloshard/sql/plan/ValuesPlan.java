package io.kiloshard.sql.plan;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.KeyValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT ... VALUES, taken apart so that any subset of its rows can go to a shard. The client's
 * parameters are followed by one for each generated ID, then by one for each evaluated cell.
 *
 * @param evaluatedCells the expressions to evaluate before the rows can be routed
 * @param hasConflictClause whether it has ON CONFLICT
 * @param updatesOnConflict whether it has ON CONFLICT DO UPDATE
 */
public record ValuesPlan(
    SqlTemplate prefix,
    List<Row> rows,
    SqlTemplate suffix,
    int generatedIdCount,
    List<SqlTemplate> evaluatedCells,
    boolean hasConflictClause,
    boolean updatesOnConflict) {
  /**
   * One row.
   *
   * @param key null in an unsharded table
   * @param explicitId the client's value for the table's routing ID
   * @param idParameterIndexes the parameters of the generated IDs that must carry the row's bucket
   */
  public record Row(
      SqlTemplate text,
      @Nullable KeyValue key,
      @Nullable KeyValue explicitId,
      int[] idParameterIndexes) {}

  public RenumberedSql renderInsert(List<Row> selectedRows) {
    return SqlTemplate.renderList(prefix, selectedRows.stream().map(Row::text).toList(), suffix);
  }

  public static SqlException createCellError() {
    return SqlException.unsupported(
        "a VALUES entry that yields several rows or columns is not supported across shards",
        "Use INSERT ... SELECT.");
  }
}
