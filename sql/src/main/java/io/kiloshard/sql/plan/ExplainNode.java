package io.kiloshard.sql.plan;

/**
 * Prints the plan {@code input}. With ANALYZE it also runs it, and reports the work of the shards.
 */
public record ExplainNode(PlanNode input, boolean analyzes) implements PlanNode {}
