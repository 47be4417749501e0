package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.ShardStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Extends a query's exclusive row locks on reference tables to every copy. Shared locks, such as
 * those of foreign key checks, then need only one copy.
 *
 * @param input the query with one more last column for each of {@code locks}: the row's key as JSON
 * @param probe {@code input} without its locking clause, or null if it runs on the home copy.
 *     Lockers that began with different copies would deadlock, so its keys are locked first
 */
public record LockReferenceRowsNode(
    List<RowLock> locks, int visibleColumnCount, PlanNode input, @Nullable PlanNode probe)
    implements PlanNode {
  /**
   * The statements that lock the rows of one table, given a JSON array of keys.
   *
   * @param homeStatement returns the keys that it has locked
   */
  public record RowLock(Table table, ShardStatement homeStatement, ShardStatement copyStatement) {}
}
