package io.kiloshard.sql.plan;

/**
 * Selects a page of one table first, and joins the others to its rows. It repeats that with a
 * longer prefix of {@code driver} until the page is full.
 *
 * @param join looks up the other tables by the keys in the prefix, and applies {@code range}
 */
public record LookupJoinNode(Binding driver, WithNode join, LimitClause range)
    implements PlanNode {}
