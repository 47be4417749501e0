package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import java.util.List;

/**
 * Selects rows by several values of a global unique key. It reads their claims, and then runs
 * {@code routed} with the array of the claims' shard keys as one more parameter.
 *
 * @param arrayPartIndex the part of each of {@code keys} whose value is an array of alternatives,
 *     or {@link #NO_ARRAY}
 * @param writesOrLocks whether repeating the statement needs a rollback
 * @param countsKeys whether the statement's row count is the number of keys that it has found
 * @param plain the unchanged statement
 */
public record KeyListLookupNode(
    Table table,
    GlobalUniqueKey key,
    List<KeyValues> keys,
    int arrayPartIndex,
    int[] parameterTypes,
    boolean isQuery,
    boolean writesOrLocks,
    boolean countsKeys,
    PlanNode routed,
    PlanNode plain)
    implements UniqueKeyNode {
  public static final int NO_ARRAY = -1;
}
