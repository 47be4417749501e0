package io.kiloshard.sql.plan;

import io.kiloshard.core.shard.Parameters;

/** Supplies all parameters of a shared template from the literals of one statement. */
public record BindLiteralsNode(Parameters literals, PlanNode input) implements PlanNode {}
