package io.kiloshard.sql.plan;

/**
 * Runs the query {@code input}, whose steps can evaluate a subquery, a group or a row that
 * PostgreSQL would skip. After a data exception it runs {@code inPlace}, in which one shard
 * evaluates the whole query over the rows of its tables.
 *
 * @param hasSubqueries whether that is worth a savepoint in a transaction that the error would
 *     abort
 */
public record RetryInPlaceNode(PlanNode input, DeferredPlan inPlace, boolean hasSubqueries)
    implements PlanNode {}
