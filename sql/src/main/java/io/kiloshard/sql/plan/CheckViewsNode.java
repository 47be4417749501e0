package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.TableName;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.shard.ShardStatement;
import java.util.Set;

/**
 * Checks the privileges on {@code views}, which no shard sees once they are expanded.
 *
 * @param explainOriginal EXPLAIN of the statement with its views, which applies PostgreSQL's own
 *     rules
 */
public record CheckViewsNode(
    Set<TableName> views, ShardStatement explainOriginal, boolean locksOrWritesRows, PlanNode input)
    implements PlanNode {
  /**
   * Reports that the expansion lacks a privilege that PostgreSQL would take from the view's owner.
   */
  public static SqlException createRefusal(SqlException privilegeError) {
    return SqlException.unsupported(
        "reading a view with its owner's privileges is not supported: "
            + privilegeError.getMessage(),
        "Grant the reader SELECT on the columns that the view reads, and USAGE on their schema.");
  }
}
