package io.kiloshard.sql.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An intermediate result. Each column becomes one array parameter, so that a shard needs no
 * temporary table.
 *
 * @param firstParameterIndex the zero-based index of the first column's parameter
 * @param combiner a query over this result that shrinks it by merging the rows of equal groups
 */
public record Binding(
    Role role,
    PlanNode input,
    List<ResultColumn> columns,
    int firstParameterIndex,
    @Nullable PlanNode combiner) {
  /** What the rows are for. */
  public enum Role {
    /** The rows of a table that a join needs on other shards. */
    LOOKUP("Lookup"),
    /** One row for each group of each shard. */
    PARTIAL_AGGREGATE("Partial Aggregate"),
    /** The input of a clause that one shard must evaluate, such as a window. */
    GATHER("Gather"),
    SUBQUERY("Subquery"),
    /** The leading rows of the table that orders a page. */
    PREFIX("Prefix"),
    CANDIDATES("Candidates");

    private final String label;

    Role(String label) {
      this.label = label;
    }

    public String getLabel() {
      return label;
    }
  }
}
