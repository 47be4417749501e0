package io.kiloshard.agent.snapshot;

import io.kiloshard.agent.isolation.Cuts;
import io.kiloshard.agent.runtime.AgentContext;
import io.kiloshard.agent.runtime.ShardRuntime;
import io.kiloshard.core.concurrent.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Makes the other shards retain a timestamp that this shard has chosen, while the transaction's
 * proxy is stalled and cannot ask them within their history. See
 * journal/repeatable-read-at-a-timestamp.md. Confined to the event loop.
 */
public final class RetentionRelay {
  private static final String RETAIN_METHOD = "snapshot.retain";
  private static final long CHECK_INTERVAL_MILLIS = 100;

  /** A proxy confirms after 100 ms, and the other shards' history ends after 750 ms. */
  private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** How long a shard retains a relayed timestamp without a renewal. */
  private static final long RETENTION_MILLIS = 3000;

  private record Request(int shardId, List<Long> timestamps) {}

  private record UnconfirmedSnapshot(long timestamp, long relayNanos) {}

  private final ShardRuntime runtime;
  private final Cuts cuts;
  private final Map<Long, UnconfirmedSnapshot> snapshotsByCutId = new LinkedHashMap<>();
  private boolean isCheckScheduled;

  RetentionRelay(ShardRuntime runtime, Cuts cuts) {
    this.runtime = runtime;
    this.cuts = cuts;
  }

  /** Lets other agents relay timestamps to this agent's shards. */
  public static void registerControlMethods(AgentContext agent) {
    agent
        .getControlMethods()
        .registerMethod(
            RETAIN_METHOD,
            Request.class,
            request -> {
              ShardRuntime shard = agent.getShard(request.shardId());
              RetainedSnapshots snapshots = shard.getService(RetainedSnapshots.class);
              for (long timestamp : request.timestamps()) {
                shard
                    .getEventLoop()
                    .execute(() -> snapshots.retainTemporarily(timestamp, RETENTION_MILLIS));
              }
              return true;
            });
  }

  /** Relays {@code timestamp} until {@code cutId} is released or confirmed. */
  void addSnapshot(long cutId, long timestamp) {
    snapshotsByCutId.put(
        cutId,
        new UnconfirmedSnapshot(timestamp, Environment.getNanos() + CONFIRMATION_TIMEOUT_NANOS));
    scheduleCheck();
  }

  /**
   * Records that the proxy has asked the other shards. Returns false for an unknown {@code cutId}.
   */
  boolean confirmSnapshot(long cutId) {
    return snapshotsByCutId.remove(cutId) != null && cuts.hasCut(cutId);
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !snapshotsByCutId.isEmpty() && runtime.isOpen()) {
      isCheckScheduled = true;
      runtime
          .getEventLoop()
          .schedule(this::relayOverdueSnapshots, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void relayOverdueSnapshots() {
    isCheckScheduled = false;
    snapshotsByCutId.keySet().removeIf(cutId -> !cuts.hasCut(cutId));
    long nowNanos = Environment.getNanos();
    var timestamps = new ArrayList<Long>();
    for (Map.Entry<Long, UnconfirmedSnapshot> entry : snapshotsByCutId.entrySet()) {
      UnconfirmedSnapshot snapshot = entry.getValue();
      if (nowNanos - snapshot.relayNanos() >= 0) {
        timestamps.add(snapshot.timestamp());
        entry.setValue(
            new UnconfirmedSnapshot(snapshot.timestamp(), nowNanos + RENEWAL_INTERVAL.toNanos()));
      }
    }
    scheduleCheck();
    if (!timestamps.isEmpty()) {
      sendTimestamps(timestamps);
    }
  }

  /** A shard that misses the call refuses the transaction's later request instead. */
  private void sendTimestamps(List<Long> timestamps) {
    AgentContext agent = runtime.getAgent();
    for (var shard : agent.getRoutingTable().shards()) {
      if (shard.id() != runtime.getShardId()) {
        agent
            .getControlClient()
            .callAsync(
                agent.getAgentAddress(shard.id()),
                RETAIN_METHOD,
                new Request(shard.id(), timestamps),
                Boolean.class,
                RENEWAL_INTERVAL);
      }
    }
  }
}
