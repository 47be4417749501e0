package io.kiloshard.sql.plan;

import java.util.List;

/**
 * Reads the result of {@code input}, runs {@code writes} in order, and then returns that result.
 */
public record DeferWritesNode(PlanNode input, List<PlanNode> writes) implements PlanNode {}
