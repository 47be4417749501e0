package io.kiloshard.sql.plan;

import io.kiloshard.core.activity.ActivitySection;
import java.util.Set;

/**
 * Supplies the last parameter of {@code input}: a JSON document with those {@code sections} of the
 * cluster's activity.
 *
 * @param runsOnAnyShard whether another shard can run {@code input} while the home shard is down
 */
public record BindActivityNode(
    Set<ActivitySection> sections, boolean runsOnAnyShard, PlanNode input) implements PlanNode {}
