package io.kiloshard.sql.plan;

import java.util.List;

/**
 * Runs the first of some equivalent plans whose intermediate results stay within the size limit.
 * There are no statistics on which side of a join is small.
 */
public record AlternativesNode(List<PlanNode> plans) implements PlanNode {}
