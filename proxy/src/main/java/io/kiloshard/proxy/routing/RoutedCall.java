package io.kiloshard.proxy.routing;

import io.kiloshard.core.catalog.Catalog;
import io.kiloshard.core.catalog.Table;
import io.kiloshard.core.shard.Effects;
import io.kiloshard.core.shard.Result;
import io.kiloshard.core.shard.ShardCall;
import io.kiloshard.core.shard.ShardStatement;

/**
 * A call for one bucket that has not been sent.
 *
 * @param bucket {@link #ANY_SHARD} for a read that needs no bucket
 * @param writesKeyedRow whether the call depends only on one row, which a unique key names
 */
public record RoutedCall(int bucket, ShardCall call, boolean writesKeyedRow) {
  public static final int ANY_SHARD = -1;

  /** Whether {@code statement} can run again after a rollback, and cannot observe its group. */
  public static boolean isReplayable(ShardStatement statement, Catalog catalog) {
    return !statement.effects().hasFlag(Effects.Flag.UNBATCHABLE)
        && !statement.effects().hasFlag(Effects.Flag.CHANGES_SESSION)
        && !statement.effects().hasFlag(Effects.Flag.CALLS_NEXTVAL)
        && !statement.needsStartTimes(catalog)
        && (statement.access() == ShardStatement.Access.READ
            || !writesEscrowTable(statement.effects(), catalog));
  }

  /** The agent handles each write of such a table by its one row. */
  private static boolean writesEscrowTable(Effects effects, Catalog catalog) {
    for (Table table : catalog.tables()) {
      if (!table.escrowColumns().isEmpty() && effects.mayWrite(table.name())) {
        return true;
      }
    }
    return false;
  }

  boolean isGroupable(Catalog catalog) {
    return (isRead() || call.statement().access() == ShardStatement.Access.BATCHED_WRITE)
        && isReplayable(call.statement(), catalog);
  }

  boolean isRead() {
    return call.statement().access() == ShardStatement.Access.READ;
  }

  /** Whether the transaction's locks keep {@code result} valid until the transaction ends. */
  boolean isLockedResult(Result result) {
    return writesKeyedRow && result.getAffectedRowCount() == 1;
  }
}
