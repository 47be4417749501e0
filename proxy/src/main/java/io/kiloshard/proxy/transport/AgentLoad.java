package io.kiloshard.proxy.transport;

import io.kiloshard.core.concurrent.Environment;
import io.kiloshard.core.shard.ShardReply;
import io.kiloshard.core.shard.ShardRequest;
import io.kiloshard.core.shard.ShardStatement.Access;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the queueing delay of one open connection to an agent. A slow request may be waiting for
 * a lock, so it only triggers a probe, which the agent answers as soon as it reads it. Confined to
 * the event loop.
 */
final class AgentLoad {
  private static final long PROBE_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long QUEUEING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  final StallTracker stalls;

  private final ConcurrencyLimiter limiter = new ConcurrencyLimiter();
  private final Supplier<CompletableFuture<?>> probeSender;
  private final Runnable replyListener;

  /** Null unless the agent's machine is reported as slow. */
  private @Nullable StandingQueueLimit queueLimit;

  private int pendingCount;
  private boolean sampling;
  private long sampleStartNanos;
  private boolean probing;
  private long lastMeasurementNanos = Environment.getNanos();

  AgentLoad(Supplier<CompletableFuture<?>> probeSender, Runnable replyListener) {
    this.replyListener = replyListener;
    this.probeSender = probeSender;
    stalls = new StallTracker(probeSender, Environment::getNanos);
  }

  boolean hasPendingRequests() {
    return pendingCount > 0;
  }

  /** Returns false if the agent, whose machine is slow, has a standing queue. */
  boolean permitsSlowStatement() {
    long nowNanos = Environment.getNanos();
    if (queueLimit == null) {
      queueLimit = new StandingQueueLimit(nowNanos);
    }
    return queueLimit.permitsRequest(nowNanos);
  }

  void removeQueueLimit() {
    queueLimit = null;
  }

  private static <T> CompletableFuture<T> measureLatency(
      StandingQueueLimit limit, ShardRequest request, CompletableFuture<T> reply) {
    boolean isRead =
        request instanceof ShardRequest.Execute execute
            && execute.call().statement().access() == Access.READ;
    StandingQueueLimit.Window window = limit.recordRequest();
    long sendNanos = Environment.getNanos();
    return reply.whenComplete(
        (value, _) ->
            limit.recordReply(
                window,
                value instanceof ShardReply.Completed,
                isRead,
                Environment.getNanos() - sendNanos));
  }

  boolean isDelayingRequests() {
    return sampling && Environment.getNanos() - sampleStartNanos >= QUEUEING_DELAY_NANOS;
  }

  boolean permitsStatement() {
    return limiter.permitsStart(pendingCount);
  }

  /** Counts a request until its {@code reply} arrives. One request at a time is also timed. */
  <T> CompletableFuture<T> trackRequest(ShardRequest request, CompletableFuture<T> reply) {
    limiter.recordStart(++pendingCount);
    boolean isSample = !sampling;
    if (isSample) {
      sampling = true;
      sampleStartNanos = Environment.getNanos();
    }
    stalls.recordRequest();
    return (queueLimit == null ? reply : measureLatency(queueLimit, request, reply))
        .whenComplete(
            (_, _) -> {
              pendingCount--;
              stalls.recordReply();
              replyListener.run();
              if (isSample) {
                finishSample();
              }
            });
  }

  void probeIfSlow(long nowNanos) {
    if (sampling && nowNanos - sampleStartNanos > PROBE_AFTER_NANOS && isMeasurementDue(nowNanos)) {
      probing = true;
      lastMeasurementNanos = nowNanos;
      probeSender
          .get()
          .thenRun(
              () -> {
                probing = false;
                long replyNanos = Environment.getNanos();
                limiter.recordDelay(replyNanos - nowNanos, replyNanos);
              });
    }
  }

  private boolean isMeasurementDue(long nowNanos) {
    return !probing && nowNanos - lastMeasurementNanos > PROBE_AFTER_NANOS;
  }

  private void finishSample() {
    long nowNanos = Environment.getNanos();
    sampling = false;
    if (nowNanos - sampleStartNanos <= PROBE_AFTER_NANOS && isMeasurementDue(nowNanos)) {
      lastMeasurementNanos = nowNanos;
      limiter.recordDelay(nowNanos - sampleStartNanos, nowNanos);
    }
  }
}
