package io.kiloshard.sql.plan;

import io.kiloshard.core.shard.Description;
import java.util.Arrays;

/**
 * A planned statement, which is valid for one catalog and search path.
 *
 * @param isReusable false if it holds the literals or the time of one execution
 */
public record Plan(Description description, PlanNode root, boolean isReusable) {
  public Plan(Description description, PlanNode root) {
    this(description, root, true);
  }

  public Plan withRoot(PlanNode newRoot) {
    return new Plan(description, newRoot, isReusable);
  }

  /** Returns the plan in which {@code newRoot} supplies the last parameter. */
  public Plan bindLastParameter(PlanNode newRoot) {
    int[] types = description.parameterTypes();
    return new Plan(
        new Description(Arrays.copyOf(types, types.length - 1), description.fields()),
        newRoot,
        isReusable);
  }

  public int countColumns() {
    return description.fields() == null ? 0 : description.fields().size();
  }
}
