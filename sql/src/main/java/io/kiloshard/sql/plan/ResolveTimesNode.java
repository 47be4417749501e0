package io.kiloshard.sql.plan;

/**
 * Gives {@code input} absolute times for parameters such as "now".
 *
 * @param timeTypes for each parameter, the type that may read it as a time, or 0
 */
public record ResolveTimesNode(int[] timeTypes, PlanNode input) implements PlanNode {}
