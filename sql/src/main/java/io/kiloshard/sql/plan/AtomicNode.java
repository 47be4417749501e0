package io.kiloshard.sql.plan;

/** Runs the shard calls of {@code input} in one transaction. */
public record AtomicNode(PlanNode input) implements PlanNode {}
