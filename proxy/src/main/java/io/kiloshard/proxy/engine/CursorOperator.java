package io.kiloshard.proxy.engine;

import io.kiloshard.core.shard.Parameters;
import io.kiloshard.core.shard.Result;
import java.util.concurrent.CompletableFuture;

/** An operator that may be able to take its snapshots before its row locks and sequence calls. */
interface CursorOperator extends Operator {
  /** Tests whether the operator is known to neither lock nor write. */
  default boolean isPlainRead() {
    return false;
  }

  boolean canOpenCursor();

  /**
   * Returns no row, and leaves all side effects to the continuation. That fails with a {@link
   * PartialFetchException} if it would have the side effects of more rows than it is asked for.
   *
   * @param maxBytes the limit on the rows that a fetch buffers in order to count them
   */
  CompletableFuture<Result> openCursor(QueryContext context, Parameters parameters, int maxBytes);
}
