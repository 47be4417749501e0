package io.kiloshard.sql.plan;

import java.util.List;

/** Runs the {@code actions} of a MERGE in order, and adds up their row counts. */
public record MergeNode(List<PlanNode> actions) implements PlanNode {}
