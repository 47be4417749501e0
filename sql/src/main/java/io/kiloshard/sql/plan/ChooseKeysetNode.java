package io.kiloshard.sql.plan;

import java.util.Map;

/** Runs the result of a {@link KeysetRewrite} whenever the parameters make it equivalent. */
public record ChooseKeysetNode(
    Map<Integer, Integer> equalParameters, PlanNode rewritten, PlanNode original)
    implements PlanNode {}
