package io.kiloshard.sql.plan;

/** Applies OFFSET and LIMIT, and pushes them down to the shards of {@code input}. */
public record LimitNode(RowSourceNode input, LimitClause range) implements PlanNode {}
