package io.kiloshard.sql.plan;

/**
 * Runs the query {@code input}, whose steps can evaluate a subquery, a group or a row that
 * PostgreSQL would skip. After a data exception it runs {@code inPlace}, in which one shard
 * evaluates the whole query over the rows of its tables.
 */
public record RetryInPlaceNode(PlanNode input, DeferredPlan inPlace) implements PlanNode {}
