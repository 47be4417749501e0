package io.kiloshard.sql.plan;

import io.kiloshard.core.catalog.GlobalUniqueKey;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.sql.syntax.Modification;
import io.kiloshard.sql.syntax.Statement;
import java.util.List;

/**
 * Runs a write in a transaction, and claims or releases the global unique keys of its rows.
 *
 * @param sql the client's statement, which also returns for each row its shard key, whether it is
 *     new, and {@link KeySql#formatKeyColumns} of each key
 * @param returnsOldKeys whether one more column has the digests of the row's previous keys, each
 *     empty if it had none, separated by commas
 * @param readsOtherRows whether it has a subquery, a join or a function that reads tables
 * @param input the plan of {@code sql}
 */
public record ClaimKeysNode(
    Table table,
    List<GlobalUniqueKey> keys,
    Statement statement,
    String sql,
    int[] parameterTypes,
    int visibleColumnCount,
    boolean returnsOldKeys,
    boolean readsOtherRows,
    PlanNode input)
    implements UniqueKeyNode {
  public boolean isDelete() {
    return statement instanceof Modification modification && modification.mayDelete();
  }
}
