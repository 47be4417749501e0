package io.kiloshard.sql.plan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kiloshard.core.error.SqlException;
import io.kiloshard.sql.analysis.KeyValue;
import java.util.ArrayList;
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
  private static final String ROW_NUMBER_SETTING = "kiloshard.row_number";

  /**
   * One row.
   *
   * @param key null in an unsharded table
   * @param explicitId the client's value for the table's routing ID
   * @param idParameterIndexes the parameters of the generated IDs that must carry the row's bucket
   * @param numberedText null unless the statement has RETURNING and can skip a row
   */
  public record Row(
      SqlTemplate text,
      @Nullable KeyValue key,
      @Nullable KeyValue explicitId,
      int[] idParameterIndexes,
      @Nullable NumberedRow numberedText) {}

  /**
   * A row that stores its number in a setting when a shard evaluates it. PostgreSQL evaluates a
   * row's RETURNING list before the next row, so that list can read the number.
   */
  public record NumberedRow(SqlTemplate beforeNumber, SqlTemplate afterNumber) {
    /** {@code cells} has the row's shard key, with a type of its own, at {@code keyIndex}. */
    public static NumberedRow of(List<String> cells, int keyIndex) {
      return new NumberedRow(
          new SqlTemplate(
              cells.stream().limit(keyIndex).map(cell -> cell + ", ").collect(joining("", "(", ""))
                  + "CASE WHEN pg_catalog.set_config('"
                  + ROW_NUMBER_SETTING
                  + "', "),
          new SqlTemplate(
              "::pg_catalog.text, true) IS NOT NULL THEN "
                  + cells.get(keyIndex)
                  + cells.stream()
                      .skip(keyIndex + 1L)
                      .map(cell -> ", " + cell)
                      .collect(joining("", " END", ")"))));
    }
  }

  public RenumberedSql renderInsert(List<Row> selectedRows) {
    return SqlTemplate.renderList(prefix, selectedRows.stream().map(Row::text).toList(), suffix);
  }

  public boolean hasNumberedRows() {
    return rows.getFirst().numberedText() != null;
  }

  /**
   * As {@link #renderInsert}, with one more int4 entry in RETURNING: the row's index in {@code
   * selectedRows}.
   */
  public RenumberedSql renderNumberedInsert(List<Row> selectedRows) {
    var parts = new ArrayList<>(List.of(prefix));
    for (int index = 0; index < selectedRows.size(); index++) {
      NumberedRow row = requireNonNull(selectedRows.get(index).numberedText());
      parts.addAll(
          List.of(
              new SqlTemplate(index == 0 ? "" : ", "),
              row.beforeNumber(),
              new SqlTemplate(Integer.toString(index)),
              row.afterNumber()));
    }
    parts.add(suffix);
    parts.add(
        new SqlTemplate(
            ", pg_catalog.current_setting('" + ROW_NUMBER_SETTING + "')::pg_catalog.int4"));
    return SqlTemplate.renderParts(parts);
  }

  public static SqlException createCellError() {
    return SqlException.unsupported(
        "a VALUES entry that yields several rows or columns is not supported across shards",
        "Use INSERT ... SELECT.");
  }
}
