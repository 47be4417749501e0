package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;

/**
 * Selects a row by a global unique key. It reads the key's claim, and then runs {@code routed} with
 * the shard key that the claim holds as one more parameter.
 *
 * @param values what the statement's conditions give each part of {@code key}
 * @param plain the unchanged statement, for a value that only a shard can interpret
 */
public record IndexLookupNode(
    Table table,
    GlobalUniqueKey key,
    KeyValues values,
    int[] parameterTypes,
    boolean isQuery,
    boolean isAggregated,
    PlanNode routed,
    PlanNode plain)
    implements UniqueKeyNode {}
