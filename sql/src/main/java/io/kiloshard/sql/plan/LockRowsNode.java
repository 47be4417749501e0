package io.kiloshard.sql.plan;

import org.jspecify.annotations.Nullable;

/**
 * Locks a limited number of rows. With the LIMIT on each shard, every shard would lock that many.
 *
 * @param candidates lists the bucket and the keys of each row, in order and without locks
 * @param locker locks and returns the candidates that it is given
 * @param successors the candidates that were locked after their last change, as one is whose key
 *     changed while {@code locker} waited for it. Null if no key can change
 */
public record LockRowsNode(
    Binding candidates,
    RowSourceNode locker,
    LimitClause range,
    boolean skipsLockedRows,
    @Nullable RowSourceNode successors)
    implements PlanNode {}
