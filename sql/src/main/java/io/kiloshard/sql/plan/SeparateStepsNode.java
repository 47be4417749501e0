package io.kiloshard.sql.plan;

/** Runs a statement whose steps write or lock rows that its earlier steps may not have locked. */
public record SeparateStepsNode(PlanNode input) implements PlanNode {}
