package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.Table;
import java.util.List;

/**
 * Generates the IDs of an INSERT ... VALUES, and sends each row to its bucket's owner.
 *
 * @param cellQueries each returns one row with the next evaluated cells of {@code values}
 * @param touchesOnlyOwnKey whether it can have a {@link ShardCall#keyHash}
 * @param withEvaluatedKeys this node with keys that a shard converts, for those that the proxy
 *     cannot decode
 */
public record InsertValuesNode(
    Table table,
    ValuesPlan values,
    int[] parameterTypes,
    int returnedColumnCount,
    Invalidation invalidation,
    List<Plan> cellQueries,
    boolean touchesOnlyOwnKey,
    DeferredPlan withEvaluatedKeys)
    implements PlanNode {}
