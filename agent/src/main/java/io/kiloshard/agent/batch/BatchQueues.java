package io.kiloshard.agent.batch;

import io.kiloshard.agent.admission.PendingStatement;
import io.kiloshard.agent.admission.ShardResources;
import io.kiloshard.core.config.Setting;
import io.kiloshard.core.shard.ReadScope;
import io.kiloshard.core.shard.SessionSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Chooses among the {@link StatementBatcher}s of one shard. Confined to the event loop. */
public final class BatchQueues {
  /**
   * Reads do not join the batches of a queue whose commits take longer than this and than two batch
   * intervals. Batches that wait for a CPU are slow too, and more batches would prolong that.
   */
  private static final long MIXED_BATCH_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  /** Up to this batch interval, waiting for a commit would dominate the latency of a read. */
  private static final long MIXED_BATCH_MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A listing's query bypasses a queue with a longer delay than this. */
  private static final long MAX_LISTING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ShardResources shard;
  private final Consumer<PendingStatement> isolatedRunner;
  private final boolean mixesReadsAndWrites;
  private final RecentReads recentReads = new RecentReads();
  private final Map<SessionSettings, StatementBatcher> readBatchers = new HashMap<>();
  private final Map<SessionSettings, StatementBatcher> diskReadBatchers = new HashMap<>();
  private final Map<SessionSettings, StatementBatcher> listingBatchers = new HashMap<>();
  private final Map<SessionSettings, StatementBatcher> writeBatchers = new HashMap<>();

  /** The values of these maps. */
  private final List<StatementBatcher> allBatchers = new ArrayList<>();

  public BatchQueues(ShardResources shard, Consumer<PendingStatement> isolatedRunner) {
    this.shard = shard;
    this.isolatedRunner = isolatedRunner;
    mixesReadsAndWrites =
        shard.runtime().getAgent().getConfig().getBoolean(Setting.BATCH_READS_WITH_WRITES);
  }

  public void addStatement(PendingStatement statement) {
    StatementBatcher batcher = avoidBacklog(statement, selectBatcher(statement));
    if (batcher.isOverloaded(statement.receivedNanos)) {
      statement.abort(shard.createOverloadError("is overloaded"));
    } else {
      batcher.addStatement(statement);
    }
  }

  public boolean hasBacklog(long nowNanos) {
    return allBatchers.stream().anyMatch(batcher -> batcher.hasBacklog(nowNanos));
  }

  public void expediteBatches() {
    allBatchers.forEach(StatementBatcher::expediteBatch);
  }

  public void removeFinished() {
    allBatchers.forEach(StatementBatcher::removeFinished);
    allBatchers.removeIf(StatementBatcher::isIdle);
    readBatchers.values().removeIf(StatementBatcher::isIdle);
    diskReadBatchers.values().removeIf(StatementBatcher::isIdle);
    listingBatchers.values().removeIf(StatementBatcher::isIdle);
    writeBatchers.values().removeIf(StatementBatcher::isIdle);
  }

  private StatementBatcher selectBatcher(PendingStatement statement) {
    SessionSettings settings = statement.request.settings();
    if (statement.mayWrite()) {
      return getBatcher(Lane.WRITES, settings);
    }
    if (shard.sizer().isDiskBound()) {
      boolean isCached = recentReads.containsRead(statement.request.call());
      return getBatcher(isCached ? Lane.CACHED_READS : Lane.DISK_READS, settings);
    }
    long intervalNanos = shard.pacer().getIntervalNanos();
    StatementBatcher writeBatcher =
        mixesReadsAndWrites && intervalNanos > MIXED_BATCH_MIN_INTERVAL_NANOS
            ? writeBatchers.get(settings)
            : null;
    return writeBatcher != null
            && writeBatcher.isFasterThan(
                Math.max(MIXED_BATCH_LIMIT_NANOS, 2 * intervalNanos), statement.receivedNanos)
        ? writeBatcher
        : getBatcher(Lane.CACHED_READS, settings);
  }

  /** All pages of a listing wait for its query, and so for the most backlogged shard. */
  private StatementBatcher avoidBacklog(PendingStatement statement, StatementBatcher batcher) {
    ReadScope scope = statement.request.readScope();
    if (scope == null || !scope.isListingQuery()) {
      return batcher;
    }
    long delayNanos = batcher.getDelayNanos(statement.receivedNanos);
    if (delayNanos <= MAX_LISTING_DELAY_NANOS) {
      return batcher;
    }
    StatementBatcher listingBatcher = getBatcher(Lane.LISTING_READS, statement.request.settings());
    return listingBatcher.getDelayNanos(statement.receivedNanos) < delayNanos
        ? listingBatcher
        : batcher;
  }

  private StatementBatcher getBatcher(Lane lane, SessionSettings settings) {
    Map<SessionSettings, StatementBatcher> batchers =
        switch (lane) {
          case CACHED_READS -> readBatchers;
          case DISK_READS -> diskReadBatchers;
          case LISTING_READS -> listingBatchers;
          case WRITES -> writeBatchers;
        };
    StatementBatcher batcher = batchers.get(settings);
    if (batcher == null) {
      batcher = new StatementBatcher(shard, lane, recentReads, settings, isolatedRunner);
      batchers.put(settings, batcher);
      allBatchers.add(batcher);
    }
    return batcher;
  }
}
