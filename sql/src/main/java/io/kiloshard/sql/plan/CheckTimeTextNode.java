package io.kiloshard.sql.plan;

import io.kiloshard.sql.rewrite.TimeTextGuard;
import java.util.List;

/**
 * Refuses a text parameter such as "now" that a shard would cast to a time, and that {@link
 * ResolveTimesNode} could not replace.
 */
public record CheckTimeTextNode(List<TimeTextGuard.ParameterCast> casts, PlanNode input)
    implements PlanNode {}
