package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.shard.Description;
import io.kiloshard.core.shard.ShardStatement;
import io.kiloshard.sql.analysis.PlanDependencies;
import io.kiloshard.sql.rewrite.RelativeWords;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the planner needs from outside. It learns types from PostgreSQL instead of inferring them,
 * so methods may block until a shard has answered.
 */
public interface PlanningContext {
  Catalog getCatalog();

  List<String> getSearchPath();

  /** Whether the statement is part of a transaction that a shard's error would abort. */
  boolean isInTransactionBlock();

  /** Whether the session's transaction has written or locked anything. */
  boolean hasWritten();

  /** Throws PostgreSQL's own error for an invalid statement. */
  Description describeStatement(String sql, int[] parameterTypes);

  /** Describes a query with type names and collations. It reads none of the query's rows. */
  List<ResultColumn> describeColumns(ShardStatement query);

  /** Returns the name for each index of {@code typeOids} that holds a user-defined type. */
  Map<Integer, String> findTypeNames(int[] typeOids);

  /** Returns the statement of {@code words} with absolute times. */
  String resolveRelativeTimes(RelativeWords words, int[] parameterTypes);

  @Nullable Plan findCachedPlan(String sql, int[] parameterTypes);

  void cachePlan(
      String sql, int[] parameterTypes, Plan plan, Supplier<PlanDependencies> dependencies);
}
