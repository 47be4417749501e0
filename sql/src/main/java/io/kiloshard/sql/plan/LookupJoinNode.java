package io.kiloshard.sql.plan;

/**
 * Selects a page of one table first, and joins the others to its rows. It repeats that with a
 * longer prefix of {@code driver} until the page is full.
 *
 * @param driver its input gets the row count as one more parameter
 * @param join looks up the other tables by the keys in the prefix, and applies {@code range}
 */
public record LookupJoinNode(Binding driver, WithNode join, LimitClause range, int[] parameterTypes)
    implements PlanNode {}
