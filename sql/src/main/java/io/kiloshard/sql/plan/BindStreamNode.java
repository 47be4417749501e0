package io.kiloshard.sql.plan;

/**
 * Supplies the last parameter of {@code input}: a JSON document with the replication slots and the
 * current position of the change stream.
 */
public record BindStreamNode(PlanNode input) implements PlanNode {}
