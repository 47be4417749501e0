package io.kiloshard.sql.planner;

import io.kiloshard.sql.plan.LimitClause;
import io.kiloshard.sql.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement as a sequence of steps. Each use of a table is read by exactly one step.
 *
 * @param parameterTypes the client's parameters, then the columns of the intermediate results
 * @param prefix null unless the first step reads only as many leading rows as fill the page
 */
record DistributedPlan(
    List<Intermediate> intermediates,
    Step lastStep,
    int[] parameterTypes,
    @Nullable Prefix prefix) {
  /** The plan that replaces the first step, and the page that the last step returns. */
  record Prefix(PlanNode rows, LimitClause page) {}

  /** An exchange combines large results in parallel, which is faster than doing it repeatedly. */
  DistributedPlan withoutCombiners() {
    return new DistributedPlan(
        intermediates.stream().map(rows -> rows.withCombiner(null)).toList(),
        lastStep,
        parameterTypes,
        prefix);
  }
}
