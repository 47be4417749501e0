package io.kiloshard.sql.plan;

/**
 * Locks a limited number of rows. With the LIMIT on each shard, every shard would lock that many.
 *
 * @param candidates lists the bucket and the keys of each row, in order and without locks
 * @param locker locks and returns the candidates that it is given. Its rows end with the columns of
 *     {@code candidates}
 * @param hasImmutableKeys whether no UPDATE can change the keys that {@code candidates} lists
 */
public record LockRowsNode(
    Binding candidates,
    RowSourceNode locker,
    LimitClause range,
    boolean skipsLockedRows,
    boolean hasImmutableKeys)
    implements PlanNode {}
