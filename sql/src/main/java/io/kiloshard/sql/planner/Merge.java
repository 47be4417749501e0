package io.kiloshard.sql.planner;

import io.kiloshard.core.shard.SortKey;
import io.kiloshard.sql.plan.LimitClause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the proxy combines the rows of a scatter.
 *
 * @param visibleColumnCount the number of columns before the hidden sort columns
 * @param sortKeys one for each hidden column. Without any, rows are concatenated
 * @param locking the FOR UPDATE clause, or an empty string
 * @param lockCandidates null unless the step locks a limited number of rows. It then lists the
 *     bucket and the keys of each row in order, and the step locks only the rows that it is given
 * @param hasImmutableKeys whether no UPDATE can change the keys that {@code lockCandidates} lists
 */
record Merge(
    int visibleColumnCount,
    List<SortKey> sortKeys,
    LimitClause range,
    String locking,
    @Nullable Intermediate lockCandidates,
    boolean hasImmutableKeys) {
  Merge withImmutableKeys() {
    return new Merge(visibleColumnCount, sortKeys, range, locking, lockCandidates, true);
  }
}
