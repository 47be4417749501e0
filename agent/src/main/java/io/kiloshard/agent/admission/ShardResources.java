package io.kiloshard.agent.admission;

import io.kiloshard.agent.backend.BackendPool;
import io.kiloshard.agent.cache.CommitObserver;
import io.kiloshard.agent.commit.CommitPipeline;
import io.kiloshard.agent.durability.CommitCounter;
import io.kiloshard.agent.durability.DiskWitness;
import io.kiloshard.agent.isolation.ShardIsolation;
import io.kiloshard.agent.pacing.BatchPacer;
import io.kiloshard.agent.pacing.BatchSizer;
import io.kiloshard.agent.pacing.ShardMetrics;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.error.SqlException;
import io.kiloshard.core.error.SqlState;
import io.kiloshard.core.shard.DeferrableTables;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.util.concurrent.CompletableFuture;

/**
 * What the batches and transactions of one shard runtime share.
 *
 * @param advisoryLockGrace completes once the sessions that held advisory locks under an earlier
 *     runtime have had time to notice their loss
 */
public record ShardResources(
    ShardRuntime runtime,
    BackendPool pool,
    CatalogBarrier barrier,
    CommitCounter commitCounter,
    CommitPipeline commits,
    DiskWitness witness,
    RequestRegistry requests,
    RowQueues rowQueues,
    SnapshotProbes snapshotProbes,
    ShardMetrics metrics,
    BatchSizer sizer,
    BatchPacer pacer,
    CommitObserver writes,
    ShardIsolation isolation,
    DeferrableTables deferrableTables,
    CompletableFuture<Void> advisoryLockGrace) {

  /** See {@link ShardRuntime#restartOnFailure}. */
  public void restartOnFailure(CompletableFuture<?> step) {
    runtime.restartOnFailure(step);
  }

  /**
   * Must precede the commit of a catalog change. A statement cannot read below its timestamp
   * afterwards, whereas a transaction can, as in PostgreSQL, unless the shard joins with it.
   */
  public void recordCatalogCommit(long timestamp) {
    isolation.getClock().raiseHorizon(timestamp);
    if (!runtime.getCatalog().shardIds().contains(runtime.getShardId())) {
      isolation.getTimestampHistory().forgetCommits(timestamp);
    }
  }

  /** Whether a statement such as CREATE INDEX CONCURRENTLY is in progress. */
  public boolean hasMaintenance() {
    return !requests
        .findRequests(
            request ->
                request instanceof PendingStatement statement
                    && statement.getAccess() == Access.MAINTENANCE)
        .isEmpty();
  }

  /** Counts a rejected statement and returns its error. */
  public SqlException createOverloadError(String condition) {
    return createOverloadError(runtime, metrics, condition);
  }

  /** The same, for a component that is created before the resources. */
  public static SqlException createOverloadError(
      ShardRuntime runtime, ShardMetrics metrics, String condition) {
    metrics.rejectedStatements.increment();
    return new SqlException(SqlState.OVERLOADED, runtime.getInfo().name() + " " + condition);
  }
}
