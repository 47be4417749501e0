package io.kiloshard.sql.plan;

import java.util.List;

/**
 * How the proxy combines the rows of a scatter.
 *
 * @param visibleColumnCount the number of columns before the hidden sort columns
 * @param sortColumns one for each hidden column. Without any, rows are concatenated
 * @param locking the FOR UPDATE clause, or an empty string
 */
public record Merge(
    int visibleColumnCount, List<SortColumn> sortColumns, LimitClause range, String locking) {
  public record SortColumn(int typeOid, boolean descending, boolean nullsFirst) {}
}
