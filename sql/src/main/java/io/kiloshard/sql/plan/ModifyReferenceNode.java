package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.ShardStatement;
import java.util.List;

/**
 * Runs a write of a reference table once, on the home shard, and applies the resulting rows to the
 * other copies. On each copy, volatile functions and sequences would make them diverge.
 */
public record ModifyReferenceNode(
    Table table,
    ShardStatement homeStatement,
    ReferenceWritePlan statements,
    int visibleColumnCount,
    List<Integer> keyParameterIndexes)
    implements PlanNode {}
