package io.kiloshard.agent.durability;

import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.core.concurrent.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Schedules the saves of an agent's commit counters in ZooKeeper. The first commit after an idle
 * period waits for one, so that ZooKeeper detects every host snapshot that precedes an acknowledged
 * commit by more than {@link #MAX_MARK_AGE}. See journal/bugs/old-disk-serves.md. Thread-safe.
 */
final class MetadataSaves {
  /** Twice the interval of the saves, so that a busy shard never waits. */
  private static final Duration MAX_MARK_AGE = Duration.ofSeconds(2);

  /** Writes must continue without ZooKeeper. */
  private static final Duration SAVE_TIMEOUT = Duration.ofMillis(250);

  private final AgentContext agent;
  private final Semaphore requests = new Semaphore(0);
  private volatile CompletableFuture<Void> nextSave = new CompletableFuture<>();
  private volatile Map<Integer, Long> savedMarkNanosByShardId = Map.of();

  /** Whether a wait has timed out, or a save has failed, since the last successful save. */
  private volatile boolean isFailing;

  MetadataSaves(AgentContext agent) {
    this.agent = agent;
  }

  /** Completes once ZooKeeper has a recent counter of {@code shardId}, unless it is unavailable. */
  CompletableFuture<Void> requireRecentCounter(int shardId) {
    Long markNanos = savedMarkNanosByShardId.get(shardId);
    if ((markNanos != null && Environment.getNanos() - markNanos < MAX_MARK_AGE.toNanos())
        || isFailing
        || agent.findShard(shardId) == null
        || !agent.getMetadataStore().isConnected()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> save = nextSave.copy();
    requests.release();
    return save.orTimeout(SAVE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(
            _ -> {
              isFailing = true;
              return null;
            });
  }

  /**
   * Runs {@code saveAction} after {@code interval}, or once a commit waits. It must store the
   * counters of the active shards among {@code histories}. Only one thread may call this.
   */
  void runNextSave(Duration interval, Map<Integer, CommitCounter> histories, Runnable saveAction)
      throws InterruptedException {
    if (requests.tryAcquire(interval.toNanos(), TimeUnit.NANOSECONDS)) {
      requests.drainPermits();
    }
    CompletableFuture<Void> save = nextSave;
    nextSave = new CompletableFuture<>();
    var markNanosByShardId = new HashMap<Integer, Long>();
    histories.forEach(
        (shardId, history) -> {
          if (agent.findShard(shardId) != null) {
            markNanosByShardId.put(shardId, history.getMarkNanos());
          }
        });
    try {
      saveAction.run();
      savedMarkNanosByShardId = markNanosByShardId;
      isFailing = false;
    } catch (RuntimeException e) {
      isFailing = true;
      throw e;
    } finally {
      save.complete(null);
    }
  }
}
